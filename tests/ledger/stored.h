#pragma once

#include <fstream>

#include "base/wire.h"

namespace headroom::ledger {

// A file that a release wrote.
inline Buffer stored(const std::string& name) {
    std::ifstream file(STORED_FOLDER "/" + name, std::ios::binary);
    return {std::istreambuf_iterator<char>(file), {}};
}

}  // namespace headroom::ledger
