// The stored forms of the Setup and the Books. They don't follow the messages and settings that
// they are made from, so a history stays readable when those change.
#pragma once

#include "history/history.h"

namespace headroom::history {

Buffer encode(const Setup& setup);  // As a Document::setup.
Buffer encode(const Books& books);

[[nodiscard]] constexpr bool is_setup(Document document) {
    return document == Document::setup || document == Document::second_setup ||
           document == Document::first_setup;
}
Result<Setup> decode_setup(Document document, Bytes bytes);
Result<Books> decode_books(Bytes bytes);

}  // namespace headroom::history
