#include "fix/messages.h"

#include "base/parse.h"
#include "base/units.h"
#include "client/names.h"
#include "client/protocol.h"

namespace headroom::fix {
namespace {

constexpr std::int64_t micros_per_unit = 1'000'000;

template <class Code>
std::string letter(Code code) {
    return std::string(1, static_cast<char>(code));
}

// Zero if the field is missing.
std::optional<std::uint64_t> optional_number(const std::string& text) {
    return text.empty() ? 0 : parse_number<std::uint64_t>(text);
}

// FIX ranks a pending change above the order's own status.
Status status_of(const Ticket& ticket) {
    if (ticket.ended()) return ticket.status;
    if (!ticket.cancel_name.empty()) return Status::pending_cancel;
    const bool approved = ticket.replacing && ticket.legs.back().token != Token{};
    return approved ? Status::pending_replace : ticket.status;
}

// The ClOrdID and the OrigClOrdID.
std::pair<std::string, std::string> names_in(const Ticket& ticket, ExecType type) {
    const std::string& in_force = ticket.in_force().name;
    const bool about_cancel = type == ExecType::pending_cancel || type == ExecType::cancelled;
    if (about_cancel && !ticket.cancel_name.empty()) return {ticket.cancel_name, in_force};
    if (type == ExecType::pending_replace) return {ticket.legs.back().name, in_force};
    if (type == ExecType::replaced) return {in_force, ticket.legs[ticket.legs.size() - 2].name};
    return {in_force, {}};
}

Result<Price> read_price(const Incoming& message) {
    const std::string& type = message.field(tag::ord_type);
    const std::string& text = message.field(tag::price);
    const auto price = client::parse_decimal(text);
    if (type == "1") {
        if (text.empty() || price == 0) return market_price;
        return failure("a market order can't have a Price(44)");
    }
    if (type != "2") return failure("OrdType(40) must be 1 or 2");
    if (price && Price{*price} != market_price) return Price{*price};
    if (text.empty()) return failure("a limit order needs a Price(44)");
    constexpr std::size_t decimals_max = 6;
    const std::size_t point = std::min(text.find('.'), text.size());
    if (text.find_first_not_of('0', point + 1 + decimals_max) != std::string::npos) {
        return failure("Price(44) has more than {} decimals, and is never rounded", decimals_max);
    }
    return failure("Price(44) is too large");
}

// A rejection goes back the way that its message came.
Outgoing addressed_back(Outgoing reply, const Incoming& message) {
    for (const auto& [origin, destination] :
         {std::pair{tag::on_behalf_of_comp_id, tag::deliver_to_comp_id},
          {tag::on_behalf_of_sub_id, tag::deliver_to_sub_id},
          {tag::on_behalf_of_location_id, tag::deliver_to_location_id}}) {
        reply.fields.push_back({destination, message.field(origin)});
        reply.fields.push_back({origin, message.field(destination)});
    }
    return reply;
}

}  // namespace

Result<Terms> read_terms(const Incoming& message) {
    Terms terms;
    Order& order = terms.order;
    const std::string& side = message.field(tag::side);
    if (side != "1" && side != "2" && side != "5" && side != "6") {
        return failure("Side(54) must be 1, 2, 5 or 6");
    }
    if (side == "5") order.short_sale = ShortSale::short_sale;
    if (side == "6") order.short_sale = ShortSale::exempt;
    order.side = side == "1" ? Side::buy : Side::sell;

    const auto quantity = client::parse_decimal(message.field(tag::order_qty));
    if (!quantity || *quantity % micros_per_unit != 0) {
        return failure("OrderQty(38) must be a whole number");
    }
    order.quantity = *quantity / micros_per_unit;

    const auto price = read_price(message);
    if (!price) return tl::unexpected(price.error());
    order.price = *price;
    const std::string& life = message.field(tag::time_in_force);
    if (!life.empty() && life != "0") return failure("TimeInForce(59) must be 0");
    const std::string& effect = message.field(tag::position_effect);
    if (!effect.empty() && effect != "O" && effect != "C") {
        return failure("PositionEffect(77) must be O or C");
    }
    order.closes = effect == "C";

    const auto venue_data = optional_number(message.field(tag::venue_data));
    const auto patience_us = optional_number(message.field(tag::patience_us));
    if (!venue_data || !patience_us) return failure("tags 20001 and 20002 must be whole numbers");
    order.venue_data = *venue_data;
    terms.patience = std::min<std::uint64_t>(*patience_us, client::patience_max / 1us) * 1us;
    return terms;
}

int number_in(const Incoming& message, int tag) {
    return parse_number<int>(message.field(tag)).value_or(0);
}

bool is_repeat(const Incoming& message) {
    return message.field(tag::poss_dup_flag) == "Y" || message.field(tag::poss_resend) == "Y";
}

std::string text_of(Reason reason) {
    return fmt::format("{}: {}", name_of(verdict_of(reason)), name_of(reason));
}

int ord_rej_reason(Reason reason) {
    switch (reason) {
        case Reason::unknown_instrument:
            return 1;
        case Reason::no_headroom:
        case Reason::deficit:
        case Reason::order_too_large:
            return 3;
        case Reason::duplicate_order:
            return 6;
        case Reason::unknown_account:
            return 15;
        default:
            return 99;
    }
}

Outgoing execution_report(const Ticket& ticket, ExecType type) {
    const Leg& leg = ticket.in_force();
    auto [name, original_name] = names_in(ticket, type);
    const Price average = ticket.filled == 0 ? Price{} : price_near(ticket.value / ticket.filled);
    Outgoing report{'8'};
    report.fields.reserve(20);
    const auto add = [&](int tag, std::string value) {
        report.fields.push_back({tag, std::move(value)});
    };
    add(tag::account, ticket.account);
    add(tag::avg_px, client::decimal_of(average.micros));
    add(tag::cl_ord_id, std::move(name));
    add(tag::cum_qty, std::to_string(ticket.filled));
    add(tag::order_id, std::to_string(ticket.number));
    add(tag::order_qty, std::to_string(leg.quantity));
    add(tag::ord_status, letter(status_of(ticket)));
    add(tag::orig_cl_ord_id, std::move(original_name));
    if (leg.price != market_price) add(tag::price, client::decimal_of(leg.price.micros));
    // A report must have both, although an unknown order has neither. These say "undisclosed".
    add(tag::side, is_side(ticket.side) ? ticket.side : "7");
    add(tag::symbol, ticket.symbol.empty() ? "[N/A]" : ticket.symbol);
    add(tag::text, ticket.text);
    add(tag::exec_type, letter(type));
    add(tag::leaves_qty, std::to_string(ticket.ended() ? 0 : leg.quantity - ticket.filled));
    if (leg.id != OrderId{}) add(tag::secondary_order_id, client::text_of(leg.id));
    return report;
}

Outgoing duplicate_report(const Ticket& ticket, const Incoming& message) {
    Outgoing report = execution_report(ticket, ExecType::rejected);
    report.fields.push_back({tag::cl_ord_id, message.field(tag::cl_ord_id)});
    report.fields.push_back({tag::ord_rej_reason, "6"});
    report.fields.push_back({tag::text, "the ClOrdID is in use; OrdStatus is that order's"});
    return report;
}

Outgoing unknown_order_report(const Incoming& message) {
    const Ticket ticket{.symbol = message.field(tag::symbol),
                        .side = message.field(tag::side),
                        .status = Status::rejected,
                        .legs = {{.name = message.field(tag::cl_ord_id)}},
                        .text = "unknown order"};
    Outgoing report = execution_report(ticket, ExecType::status);
    report.fields.push_back({tag::order_id, "NONE"});
    report.fields.push_back({tag::ord_rej_reason, "5"});
    return report;
}

Outgoing cancel_reject(const Ticket* ticket, Change change, const std::string& name,
                       const std::string& original_name, Objection objection, std::string text) {
    return {'9',
            {{tag::cl_ord_id, name},
             {tag::order_id, ticket != nullptr ? std::to_string(ticket->number) : "NONE"},
             {tag::ord_status, letter(ticket != nullptr ? status_of(*ticket) : Status::rejected)},
             {tag::orig_cl_ord_id, original_name},
             {tag::text, std::move(text)},
             {tag::cxl_rej_reason, std::to_string(raw(objection))},
             {tag::cxl_rej_response_to, letter(change)}}};
}

Outgoing business_reject(const Incoming& message, std::string text) {
    return addressed_back({'j',
                           {{tag::ref_seq_num, message.field(tag::msg_seq_num)},
                            {tag::text, std::move(text)},
                            {tag::ref_msg_type, message.field(tag::msg_type)},
                            {tag::business_reject_ref_id, message.field(tag::cl_ord_id)},
                            {tag::business_reject_reason, "0"}}},
                          message);
}

Outgoing unsupported_type(const Incoming& message) {
    Outgoing reject = business_reject(message, "Unsupported Message Type");
    reject.fields.push_back({tag::business_reject_reason, "3"});
    return reject;
}

Outgoing session_reject(const Incoming& message, const Flaw& flaw) {
    return addressed_back(
        {'3',
         {{tag::ref_seq_num, std::to_string(number_in(message, tag::msg_seq_num))},
          {tag::text, flaw.text()},
          {tag::ref_tag_id, flaw.tag ? std::to_string(*flaw.tag) : ""},
          {tag::ref_msg_type, message.field(tag::msg_type)},
          {tag::session_reject_reason, std::to_string(raw(flaw.defect))}}},
        message);
}

}  // namespace headroom::fix
