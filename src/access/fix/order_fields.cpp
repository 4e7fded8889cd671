#include "fix/order_fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "fix/instrument_names.h"
#include "fix_codec/dictionary.h"
#include "fix_codec/tags.h"
#include "protocol/instructions.h"
#include "protocol/passed_fields.h"

namespace headroom::fix {
namespace {

constexpr std::array honoured{
    tag::account,         tag::cl_ord_id,  tag::order_id,    tag::order_qty,   tag::ord_type,
    tag::orig_cl_ord_id,  tag::price,      tag::side,        tag::symbol,      tag::time_in_force,
    tag::position_effect, tag::venue_data, tag::patience_us, tag::wants_room,  tag::stop_px,
    tag::max_floor,       tag::exec_inst,  tag::expire_date, tag::expire_time, tag::locate_reqd};

constexpr std::array honoured_in_mass_cancel{tag::account, tag::cl_ord_id, tag::side, tag::symbol,
                                             tag::mass_cancel_request_type};

// TransactTime and OrigOrdModTime are about the client's own message. The venue gets the time of
// ours, and the records that of the check.
constexpr std::array times{60, 586};

// A header can ask for delivery to a third party, or carry more of the order in another form.
constexpr std::array unsupported_in_header{90, 91, 128, 129, 145, 212, 213};

// Some fields have a value that asks for what happens anyway.
bool is_default(const Field& field) {
    switch (field.tag) {
        case tag::handl_inst:
            return field.value != "3";  // That one is for a person to work.
        case tag::settl_type:
            return field.value == "0";
        case tag::price_type:
            return field.value == "2";
        default:
            return false;
    }
}

bool is_accepted(int tag, bool is_mass_cancel) {
    const auto is_in = [&](const auto& tags) { return std::ranges::find(tags, tag) != tags.end(); };
    if (is_header_tag(tag)) return !is_in(unsupported_in_header);
    if (is_mass_cancel ? is_in(honoured_in_mass_cancel) : is_in(honoured)) return true;
    // It might narrow what is to be cancelled.
    if (is_mass_cancel && is_instruction(tag)) return false;
    return is_naming_tag(tag) || is_trailer_tag(tag) || is_in(times) ||
           reach_of(tag) != FieldReach::none;
}

}  // namespace

Result<> check_fields(const Incoming& request) {
    const bool is_mass_cancel = std::string_view(request.field(tag::msg_type)) == "q";
    static const TagSet is_usual = TagSet::of([](int tag) { return is_accepted(tag, false); });
    constexpr std::size_t named_max = 16;
    std::vector<int> refused;
    for (const Field& field : request.fields) {
        if (is_usual(field.tag) && !is_mass_cancel) continue;
        if (is_accepted(field.tag, is_mass_cancel) || is_default(field) ||
            std::ranges::count(refused, field.tag) != 0)
            continue;
        refused.push_back(field.tag);
        if (refused.size() == named_max) break;
    }
    if (refused.empty()) return {};
    return failure("unsupported tag{} {}", refused.size() == 1 ? "" : "s",
                   fmt::join(refused, ", "));
}

}  // namespace headroom::fix
