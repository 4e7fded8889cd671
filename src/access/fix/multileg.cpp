#include "fix/multileg.h"

#include <map>
#include <numeric>

#include "client/names.h"
#include "fix/messages.h"

namespace headroom::fix {
namespace {

constexpr int reporting_type = 442;
constexpr int no_legs = 555;
constexpr int report_type_wanted = 563;
constexpr int leg_symbol = 600;
constexpr int leg_ratio = 623;
constexpr int leg_side = 624;
constexpr int leg_ref_id = 654;
constexpr std::size_t leg_field_bytes_max = 256;

// The tag that each of a leg's has in an order by itself, or zero.
const std::map<int, int> leg_tags{{leg_symbol, tag::symbol},
                                  {602, tag::security_id},
                                  {603, tag::security_id_source},
                                  {608, tag::cfi_code},
                                  {609, tag::security_type},
                                  {610, tag::maturity_month_year},
                                  {611, tag::maturity_date},
                                  {612, tag::strike_price},
                                  {1358, tag::put_or_call},
                                  {616, tag::security_exchange},
                                  {556, tag::currency},
                                  {564, tag::position_effect},
                                  {leg_ratio, 0},
                                  {leg_side, 0},
                                  {leg_ref_id, 0}};

bool is_of_whole(const Field& field) {
    constexpr std::array tags{no_legs,        tag::symbol,        tag::side,
                              tag::order_qty, tag::security_type, tag::cfi_code};
    return std::ranges::count(tags, field.tag) != 0 ||
           (field.tag == report_type_wanted && field.value == "1");
}

// Zero unless it is a whole number that an order could have.
Quantity count_in(const std::string& text) {
    constexpr std::int64_t one = 1'000'000;
    const std::int64_t micros = client::parse_decimal(text).value_or(0);
    return micros > 0 && micros % one == 0 && micros / one <= order_quantity_max ? micros / one : 0;
}

Result<std::vector<Incoming>> groups_in(const Incoming& message) {
    std::vector<Incoming> groups;
    for (const Field& field : message.fields) {
        if (!leg_tags.contains(field.tag)) continue;
        if (field.tag == leg_symbol) groups.emplace_back();
        if (groups.empty() || !groups.back().field(field.tag).empty())
            return failure("tag {} must come once in each leg, after LegSymbol(600)", field.tag);
        if (field.value.size() > leg_field_bytes_max)
            return failure("tag {} is too long", field.tag);
        groups.back().fields.push_back(field);
    }
    if (groups.size() >= 2 && groups.size() <= legs_max) return groups;
    return failure("NoLegs(555) must be from 2 to {}", legs_max);
}

Result<Multileg::Leg> read_leg(const Incoming& message, const Incoming& group, bool is_reversed) {
    Multileg::Leg leg{
        .part = {.name = message.field(tag::cl_ord_id), .ref_id = group.field(leg_ref_id)}};
    const std::string& ratio = group.field(leg_ratio);
    leg.part.ratio = ratio.empty() ? 1 : count_in(ratio);
    if (leg.part.ratio == 0) return failure("LegRatioQty(623) must be a whole number above 0");
    std::string side = group.field(leg_side);
    if (side != "1" && side != "2" && side != "5" && side != "6")
        return failure("LegSide(624) must be 1, 2, 5 or 6");
    if (is_reversed) side = side == "1" ? "2" : "1";
    const Quantity quantity = count_in(message.field(tag::order_qty)) * leg.part.ratio;
    std::vector<Field>& fields = leg.order.fields;
    fields = {{tag::side, side}, {tag::order_qty, std::to_string(quantity)}};
    for (const Field& field : group.fields) {
        if (const int own = leg_tags.at(field.tag); own != 0) fields.push_back({own, field.value});
    }
    for (const Field& field : message.fields) {
        const bool is_overruled = !leg.order.field(field.tag).empty() &&
                                  std::ranges::any_of(leg_tags, [&](const auto& each) {
                                      return each.second == field.tag;
                                  });
        if (!leg_tags.contains(field.tag) && !is_of_whole(field) && !is_overruled)
            fields.push_back(field);
    }
    return leg;
}

}  // namespace

Result<Multileg> read_multileg(const Incoming& message) {
    const std::string& side = message.field(tag::side);
    if (side != "1" && side != "2" && side != "B" && side != "C")
        return failure("Side(54) of a spread must be 1, 2, B or C");
    if (message.field(tag::ord_type) != "2")
        return failure("a spread needs OrdType(40) 2, and a net Price(44)");
    if (count_in(message.field(tag::order_qty)) == 0)
        return failure("OrderQty(38) must be a whole number above 0");
    const auto groups = groups_in(message);
    if (!groups) return tl::unexpected(groups.error());
    Multileg read{.is_reversed = side == "2" || side == "C"};
    Quantity factor = 0;
    for (const Incoming& group : *groups) {
        auto leg = read_leg(message, group, read.is_reversed);
        if (!leg) return tl::unexpected(leg.error());
        factor = std::gcd(factor, leg->part.ratio);
        read.legs.push_back(std::move(*leg));
    }
    if (factor != 1) return failure("the legs' LegRatioQty(623) must have no common factor");
    return read;
}

SpreadPart head_part_of(const Incoming& message) {
    Leg terms;
    read_sound_terms(message, terms);
    return {.name = message.field(tag::cl_ord_id),
            .symbol = message.field(tag::symbol),
            .side = message.field(tag::side),
            .price = terms.price};
}

Ticket as_spread(const StoredTicket& head, std::optional<Quantity> traded) {
    const SpreadPart& part = head.spread.front();
    const Leg& own = head.legs.front();
    const Quantity undone =
        std::clamp<Quantity>(traded ? *traded - part.told : head.undone / part.ratio, 0,
                             own.quantity / part.ratio - part.told);
    Ticket shown{{.number = head.number,
                  .account = head.account,
                  .symbol = part.symbol,
                  .side = part.side,
                  .status = head.status,
                  .legs = {{part.name, own.id, own.token, own.quantity / part.ratio, part.price}},
                  .cancel_name = head.cancel_name,
                  .text = head.text,
                  .filled = part.told + undone,
                  .value = part.told_value,
                  .naming = {{tag::security_type, "MLEG"}, {reporting_type, "3"}},
                  .handlings = head.handlings,
                  .expires_us = head.expires_us}};
    shown.undone = undone;
    // Its own leg may be ahead of the others.
    if (head.status == Status::filled && shown.filled < shown.legs.front().quantity)
        shown.status = Status::partly_filled;
    return shown;
}

Ticket as_leg_of_spread(const StoredTicket& leg) {
    const SpreadPart& part = leg.spread.front();
    Ticket shown{leg};
    shown.number = part.head;
    shown.legs.front().name = part.name;
    shown.legs.front().price = market_price;
    shown.naming.push_back({reporting_type, "2"});
    if (!part.ref_id.empty()) {
        shown.naming.insert(shown.naming.end(),
                            {{no_legs, "1"}, {leg_symbol, leg.symbol}, {leg_ref_id, part.ref_id}});
    }
    return shown;
}

}  // namespace headroom::fix
