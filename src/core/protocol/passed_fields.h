// The FIX fields that say who is behind a request, in what capacity and why. Only these and those
// of instructions.h may pass the check unread, into the records and on to a venue.
#pragma once

#include <string_view>

#include "base/result.h"
#include "headroom/labels.h"

namespace headroom {

using PassedFields = std::vector<Labels::Field>;

// How far a field goes. Each goes wherever the ones before it do.
enum class FieldReach : std::uint8_t {
    none,
    records,  // It routes a message within the client's own session.
    orders,   // And amends.
    cancels,
    questions,  // Requests for an order's status.
};
FieldReach reach_of(int tag);

// Puts them as a venue must get them: the parties last, and counted. Fails on a tag that is not
// passed, a repeated one, a party's field with no party, or more than Labels::fields_bytes_max.
Result<PassedFields> arrange(const PassedFields& fields);

// The fields of a request, and those of its order whose tag, or whose party's role, it lacks. It
// has only its own if they can't be arranged together. Instructions are kept or replaced as one.
PassedFields merged(const PassedFields& order, const PassedFields& request);
// With no SenderSubID, and no party in this role.
PassedFields without_trader(const PassedFields& fields, const std::string& role);

// Such as "528=A|58=a\7cb". A backslash and two hex digits stand for `|`, `\` or a control
// character.
std::string text_of(const PassedFields& fields);
PassedFields fields_in(std::string_view text);

}  // namespace headroom
