// A request with an id may be a repeat. So if the ledger is silent, nobody may say that nothing has
// changed, though nothing was sent this time.
#pragma once

#include "base/parse.h"
#include "operate/session.h"

namespace headroom::operate {

// A receipt with no state. Empty if the request has no id.
inline std::optional<Receipt> unanswered_repeat(const std::map<std::string, std::string>& fields) {
    const auto id =
        fields.contains("id") ? parse_number<std::uint64_t>(fields.at("id"), 16) : std::nullopt;
    return id ? std::optional(Receipt{.id = *id}) : std::nullopt;
}

}  // namespace headroom::operate
