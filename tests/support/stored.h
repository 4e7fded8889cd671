#pragma once

#include <fstream>

#include "base/wire.h"

namespace headroom::support {

// A file that a release wrote, in the test program's STORED_FOLDER.
inline Buffer stored(const std::string& name) {
    std::ifstream file(STORED_FOLDER "/" + name, std::ios::binary);
    return {std::istreambuf_iterator<char>(file), {}};
}

}  // namespace headroom::support
