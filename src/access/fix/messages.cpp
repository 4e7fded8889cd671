#include "fix/messages.h"

#include "base/parse.h"
#include "base/units.h"
#include "client/names.h"
#include "client/protocol.h"
#include "fix/request_labels.h"
#include "protocol/exchange.h"
#include "protocol/instructions.h"
#include "protocol/passed_fields.h"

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
    // Lots that a bust or a correction has undone don't trade again.
    const Quantity traded = ticket.filled - ticket.undone;
    if (ticket.status == Status::filled && traded < ticket.in_force().quantity)
        return Status::cancelled;
    if (ticket.ended()) return ticket.status;
    if (!ticket.cancel_name.empty()) return Status::pending_cancel;
    if (ticket.status == Status::unanswered) return Status::pending_new;
    const bool approved = ticket.replacing && ticket.legs.back().token != Token{};
    if (approved) return Status::pending_replace;
    return ticket.status == Status::partly_filled && traded == 0 ? Status::open : ticket.status;
}

// The ClOrdID and the OrigClOrdID.
std::pair<std::string_view, std::string_view> names_in(const Ticket& ticket, ExecType type) {
    const std::string& in_force = ticket.in_force().name;
    const bool about_cancel = type == ExecType::pending_cancel || type == ExecType::cancelled;
    if (about_cancel && !ticket.cancel_name.empty()) return {ticket.cancel_name, in_force};
    if (type == ExecType::pending_replace) return {ticket.legs.back().name, in_force};
    if (type == ExecType::replaced) return {in_force, ticket.legs[ticket.legs.size() - 2].name};
    return {in_force, {}};
}

std::optional<Quantity> quantity_in(const Incoming& message) {
    const auto micros = client::parse_decimal(message.field(tag::order_qty));
    if (!micros || *micros % micros_per_unit != 0) return std::nullopt;
    return *micros / micros_per_unit;
}

Result<Price> price_in(const std::string& text, std::string_view name) {
    return client::parse_price(text).map_error(
        [&](const std::string& error) { return fmt::format("{} {}", name, error); });
}

Result<Price> read_price(const Incoming& message) {
    const std::string_view type = message.field(tag::ord_type);
    const std::string& text = message.field(tag::price);
    if (type == "1" || type == "3") {
        if (text.empty() || client::parse_decimal(text) == 0) return market_price;
        return failure("a {} order can't have a Price(44)", type == "1" ? "market" : "stop");
    }
    if (type != "2" && type != "4" && type != "P")
        return failure("OrdType(40) must be 1, 2, 3, 4 or P");
    if (text.empty() && type == "P")
        return failure("a peg, OrdType(40) P, needs a Price(44) as its limit");
    if (text.empty()) return failure("a limit order needs a Price(44)");
    return price_in(text, "Price(44)");
}

Result<Price> read_stop(const Incoming& message) {
    const std::string_view type = message.field(tag::ord_type);
    const std::string& text = message.field(tag::stop_px);
    if (type == "3" || type == "4") {
        if (text.empty()) return failure("a stop order needs a StopPx(99)");
        return price_in(text, "StopPx(99)");
    }
    if (text.empty() || client::parse_decimal(text) == 0) return no_stop;
    return failure("StopPx(99) needs OrdType(40) 3 or 4");
}

// The gateway and a real venue end an order at its ExpireTime. Its last day must not do so sooner,
// and so is that time's date in the zone that is furthest ahead.
Result<> read_expiry(const Incoming& message, Instruction& instruction) {
    const std::string& date = message.field(tag::expire_date);
    const std::string& time = message.field(tag::expire_time);
    Handling& handling = instruction.order.handling;
    if (handling.time_in_force != TimeInForce::good_till_date) {
        if (date.empty() && time.empty()) return {};
        return failure("ExpireDate(432) and ExpireTime(126) need TimeInForce(59) 6");
    }
    const auto end_us = parse_timestamp(date.empty() ? time : date + "-00:00:00");
    const std::chrono::hours lead(date.empty() ? 14 : 0);
    const std::int64_t day = (end_us.value_or(0) * 1us + lead) / std::chrono::days(1);
    if (day <= 1 || day > Handling::last_day_max) {
        return failure(
            "TimeInForce(59) 6 needs an ExpireDate(432) as YYYYMMDD or an ExpireTime(126), before "
            "September 2059");
    }
    handling.last_day = day;
    instruction.expires_us = parse_timestamp(time).value_or(0);
    if (time.empty() || instruction.expires_us > parse_timestamp(message.field(tag::sending_time)))
        return {};
    return failure("ExpireTime(126) has passed");
}

Result<Handling> read_handling(const Incoming& message) {
    const auto stop = read_stop(message);
    if (!stop) return tl::unexpected(stop.error());
    Handling handling{.stop_price = *stop};
    const std::size_t life = times_in_force.find(message.field(tag::time_in_force));
    if (life == std::string_view::npos)
        return failure("TimeInForce(59) must be 0, 1, 2, 3, 4, 6 or 7");
    handling.time_in_force = static_cast<TimeInForce>(life);
    if (const std::string& text = message.field(tag::max_floor); !text.empty()) {
        const std::int64_t shown = client::parse_decimal(text).value_or(-1);
        if (shown < 0 || shown % micros_per_unit != 0 ||
            shown / micros_per_unit > order_quantity_max) {
            return failure("MaxFloor(111) must be a whole number from 0 to {}", order_quantity_max);
        }
        handling.display_quantity = static_cast<std::int32_t>(shown / micros_per_unit);
    }
    // Later versions of FIX have `o` for a lost connection, and clients send it in 4.4 too.
    const std::string& instructions = message.field(tag::exec_inst);
    for (const char letter : instructions) {
        if (letter != 'Q' && letter != 'o' && !is_instruction({tag::exec_inst, {letter}}))
            return failure("ExecInst(18) may not have {:?}", letter);
    }
    handling.post_only = instructions.find('6') != std::string::npos;
    handling.cancel_on_disconnect = instructions.find_first_of("Qo") != std::string::npos;
    return handling;
}

void describe_terms(const Ticket& ticket, Body& body) {
    const Leg& leg = ticket.in_force();
    body.add(tag::account, ticket.account);
    ticket.number == 0 ? body.add(tag::order_id, "NONE") : body.add(tag::order_id, ticket.number);
    if (client::IdText room; leg.id != OrderId{})
        body.add(tag::secondary_order_id, client::text_of(leg.id, room));
    if (leg.quantity != 0) body.add(tag::order_qty, leg.quantity);
    const Price limit = leg.price;
    const Price price =
        limit == market_price && !ticket.worst_prices.empty() ? ticket.worst_prices.front() : limit;
    const Handling handling = ticket.handlings.empty() ? Handling{} : ticket.handlings.front();
    if (handling.is_stop()) {
        body.add(tag::ord_type, limit == market_price ? '3' : '4');
    } else if (price != limit) {
        body.add(tag::ord_type, '1');
    }
    if (price != market_price) body.add(tag::price, price);
    // A report must have both, although an unknown order has neither. These say "undisclosed".
    body.add(tag::side, is_side(ticket.side) ? ticket.side.front() : '7');
    body.add(tag::symbol, ticket.symbol.empty() ? "[N/A]" : std::string_view(ticket.symbol));
    for (const Field& field : ticket.naming) {
        if (field.tag != tag::ex_destination) body.add(field.tag, field.value);  // Not in a report.
    }
    if (ticket.expires_us != 0) body.add(tag::expire_time, timestamp_of(ticket.expires_us));
    if (ticket.handlings.empty()) return;
    body.add(tag::time_in_force, times_in_force.at(raw(handling.time_in_force)));
    if (handling.is_stop()) body.add(tag::stop_px, handling.stop_price);
    if (handling.display_quantity != 0) body.add(tag::max_floor, handling.display_quantity);
    body.add(tag::expire_date, expire_date_of(handling));
    if (handling.post_only) body.add(tag::exec_inst, '6');
}

// A client's engine would reject the whole report for a value that FIX 4.4 lacks.
void add_venue_fields(std::string_view text, Body& body) {
    for (const Labels::Field& field : fields_in(text)) {
        const int number = field.tag;
        const std::string& value = field.value;
        const auto is_one_of = [&](std::string_view digits) {
            return value.size() == 1 && digits.find(value[0]) != std::string_view::npos;
        };
        const bool is_name =
            std::ranges::all_of(value, [](char each) { return each > ' ' && each < 0x7f; });
        if (number == tag::last_liquidity_ind ? is_one_of("123")
            : number == tag::comm_type        ? is_one_of("123456")
            : number == tag::commission
                ? is_decimal(value)
                : is_name && (number == tag::last_mkt || number == tag::comm_currency))
            body.add(number, value);
    }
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

Result<> read_instruction(const Incoming& message, Instruction& instruction) {
    Order& order = instruction.order;
    const std::string_view side = message.field(tag::side);
    if (side != "1" && side != "2" && side != "5" && side != "6") {
        return failure("Side(54) must be 1, 2, 5 or 6");
    }
    if (side == "5") order.short_sale = ShortSale::short_sale;
    if (side == "6") order.short_sale = ShortSale::exempt;
    order.side = side == "1" ? Side::buy : Side::sell;

    const auto quantity = quantity_in(message);
    if (!quantity) return failure("OrderQty(38) must be a whole number");
    order.quantity = *quantity;

    const auto price = read_price(message);
    if (!price) return tl::unexpected(price.error());
    order.price = *price;
    const auto handling = read_handling(message);
    if (!handling) return tl::unexpected(handling.error());
    order.handling = *handling;
    if (auto read = read_expiry(message, instruction); !read) return tl::unexpected(read.error());
    if (!can_be_worked(order)) {
        return failure(
            "MaxFloor(111) and ExecInst(18) 6 need a limit order that may rest, and a stop can't "
            "be post-only, at the open or at the close");
    }
    const std::string_view effect = message.field(tag::position_effect);
    if (!effect.empty() && effect != "O" && effect != "C") {
        return failure("PositionEffect(77) must be O or C");
    }
    order.closes = effect == "C";

    const auto venue_data = optional_number(message.field(tag::venue_data));
    const auto patience_us = optional_number(message.field(tag::patience_us));
    if (!venue_data || !patience_us) return failure("tags 20001 and 20002 must be whole numbers");
    order.venue_data = *venue_data;
    instruction.patience = std::min<std::uint64_t>(*patience_us, client::patience_max / 1us) * 1us;
    const std::string_view wants_room = message.field(tag::wants_room);
    if (!wants_room.empty() && wants_room != "Y" && wants_room != "N") {
        return failure("tag 20003 must be Y or N");
    }
    instruction.wants_room = wants_room == "Y";
    return read_order_labels(message, instruction.labels);
}

std::string expire_date_of(const Handling& handling) {
    if (handling.last_day == 0) return {};
    return timestamp_of(std::chrono::days(handling.last_day) / 1us).substr(0, 8);
}

int number_in(const Incoming& message, int tag) {
    return parse_number<int>(message.field(tag)).value_or(0);
}

Sequence sequence_in(const Incoming& message, int tag) {
    return parse_number<Sequence>(message.field(tag)).value_or(0);
}

bool is_repeat(const Incoming& message) {
    return std::string_view(message.field(tag::poss_dup_flag)) == "Y" ||
           std::string_view(message.field(tag::poss_resend)) == "Y";
}

std::int64_t first_sent_us(const Incoming& message) {
    const auto time_in = [&](int tag) {
        const std::string& text = message.field(tag);
        return text.empty() ? INT64_MAX : parse_timestamp(text).value_or(INT64_MAX);
    };
    constexpr int transact_time = 60;
    // What an application sends again gets a new header, so only its body has the first time.
    const bool is_resent = std::string_view(message.field(tag::poss_resend)) == "Y";
    return std::min({time_in(tag::sending_time), time_in(tag::orig_sending_time),
                     is_resent ? time_in(transact_time) : INT64_MAX});
}

void read_sound_terms(const Incoming& message, Leg& leg) {
    leg.quantity = quantity_in(message).value_or(0);
    leg.price = read_price(message).value_or(market_price);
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
        case Reason::position_limit:
        case Reason::credit_limit:
        case Reason::daily_value_limit:
        case Reason::buying_power:
            return 3;
        case Reason::duplicate_order:
            return 6;
        case Reason::unknown_account:
            return 15;
        default:
            return 99;
    }
}

void write_report(Ticket& ticket, ExecType type, const Particulars& particulars, Body& body) {
    const Leg& leg = ticket.in_force();
    const auto [name, original_name] = names_in(ticket, type);
    const Quantity filled = ticket.filled - ticket.undone;
    const double value = ticket.value - ticket.undone_value;
    if (ticket.terms.empty()) {
        describe_terms(ticket, body.clear());
        ticket.terms = body.text();
    }
    body.clear();
    if (particulars.may_be_repeat) body.add(tag::poss_resend, 'Y');
    body.add_fields(ticket.terms);
    filled == 0 ? body.add(tag::avg_px, '0')
                : body.add(tag::avg_px,
                           price_near(value / static_cast<double>(filled), /*may_be_fine=*/true));
    body.add(tag::cl_ord_id, particulars.name.empty() ? name : particulars.name);
    body.add(tag::cum_qty, filled).add(tag::exec_id, particulars.exec_id);
    if (const auto& trade = particulars.trade) {
        if (type != ExecType::trade) body.add(tag::exec_ref_id, trade->exec_id);
        body.add(tag::last_px, trade->price).add(tag::last_qty, trade->quantity);
        add_venue_fields(particulars.venue_fields, body);
    }
    body.add(tag::ord_status, raw(status_of(ticket)));
    body.add(tag::orig_cl_ord_id, original_name);
    body.add(tag::text, particulars.text.empty() ? ticket.text : particulars.text);
    if (particulars.reject_reason != 0) body.add(tag::ord_rej_reason, particulars.reject_reason);
    body.add(tag::exec_type, raw(type));
    body.add(tag::leaves_qty, ticket.ended() ? 0 : leg.quantity - ticket.filled);
    if (type == ExecType::restated) body.add(tag::exec_restatement_reason, 99);
    body.add(tag::ord_status_req_id, particulars.status_request);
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

Outgoing mass_cancel_report(const Incoming& message, const Ticket* ticket,
                            const Result<std::size_t>& orders) {
    const std::string& type = message.field(tag::mass_cancel_request_type);
    const bool is_supported = type == "1" || type == "7";
    return {'r',
            {{tag::cl_ord_id, message.field(tag::cl_ord_id)},
             {tag::order_id, ticket != nullptr ? std::to_string(ticket->number) : "NONE"},
             {tag::text, orders ? "" : orders.error()},
             {tag::mass_cancel_request_type, type},
             {tag::mass_cancel_response, orders ? type : "0"},
             {tag::mass_cancel_reject_reason, orders || is_supported ? "" : "0"},
             {tag::total_affected_orders, orders ? std::to_string(*orders) : ""}}};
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

Outgoing not_acted_on(char request_type, std::string_view name, std::string_view text) {
    return {'j',
            {{tag::text, std::string(text)},
             {tag::ref_msg_type, letter(request_type)},
             {tag::business_reject_ref_id, std::string(name)},
             {tag::business_reject_reason, "4"}}};
}

Outgoing void_notice(Sequence first) {
    return {'B',
            {{tag::no_lines_of_text, "1"},
             {tag::text, fmt::format("each order or replacement from MsgSeqNum {} on that was sent "
                                     "before the gateway restarted is void, even if it is pending",
                                     first)},
             {tag::headline, fmt::format("void from {}", first)}}};
}

Outgoing settled_notice(Sequence first) {
    return {'B',
            {{tag::no_lines_of_text, "1"},
             {tag::text, fmt::format("each order or replacement from MsgSeqNum {} on that was sent "
                                     "before the gateway restarted is void, unless it has had New",
                                     first)},
             {tag::headline, fmt::format("settled from {}", first)}}};
}

Outgoing doubt_notice(Sequence first) {
    return {'B',
            {{tag::no_lines_of_text, "1"},
             {tag::text, fmt::format("this gateway has lost records of the session; orders from "
                                     "MsgSeqNum {} on may be live, and will get no report",
                                     first)},
             {tag::headline, fmt::format("unknown from {}", first)}}};
}

Outgoing unsupported_type(const Incoming& message) {
    Outgoing reject = business_reject(message, "Unsupported Message Type");
    reject.fields.push_back({tag::business_reject_reason, "3"});
    return reject;
}

Outgoing session_reject(const Incoming& message, const Flaw& flaw) {
    return addressed_back(
        {'3',
         {{tag::ref_seq_num, std::to_string(sequence_in(message, tag::msg_seq_num))},
          {tag::text, flaw.text()},
          {tag::ref_tag_id, flaw.tag ? std::to_string(*flaw.tag) : ""},
          {tag::ref_msg_type, message.field(tag::msg_type)},
          {tag::session_reject_reason, std::to_string(raw(flaw.defect))}}},
        message);
}

}  // namespace headroom::fix
