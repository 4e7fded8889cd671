#pragma once

#include "ledger/books/books.h"

namespace headroom::ledger {

inline Buffer checkpoint_of(const Books& books) {
    Buffer bytes;
    for (std::size_t part = 0; !books.checkpoint_part(part, bytes); ++part) continue;
    return bytes;
}

}  // namespace headroom::ledger
