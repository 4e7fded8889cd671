#include "fix_venue/translate.h"

#include <fmt/format.h>

#include "base/parse.h"
#include "base/units.h"
#include "client/names.h"
#include "fix/tags.h"

namespace headroom::fix_venue {
namespace {

using adapter::Ask;
using adapter::Event;
using adapter::News;
using adapter::Request;
using adapter::SecurityKind;
using client::decimal_of;
using Fields = std::vector<fix::Field>;

namespace tag {
using namespace fix::tag;
constexpr int exec_ref_id = 19;
constexpr int security_id_source = 22;
constexpr int security_id = 48;
constexpr int transact_time = 60;
}  // namespace tag

// SecurityID always has the firm's own symbol, for a venue that shares it.
Fields fields_of(const adapter::Security& security) {
    if (security.kind == SecurityKind::stock) return {{tag::symbol, security.symbol}};
    const bool is_future = security.kind == SecurityKind::future;
    std::string date = security.expiry;
    std::erase(date, '-');
    Fields fields{{tag::symbol, date.empty() ? security.symbol : security.underlying},
                  {tag::security_id, security.symbol},
                  {tag::security_id_source, "8"},
                  {tag::security_type, is_future ? "FUT" : "OPT"},
                  {tag::maturity_month_year, date.substr(0, 6)}};
    if (is_future) return fields;
    const bool is_call = security.kind == SecurityKind::call;
    fields.insert(fields.end(), {{tag::cfi_code, is_call ? "OCXXXX" : "OPXXXX"},
                                 {tag::put_or_call, is_call ? "1" : "0"},
                                 {tag::strike_price, decimal_of(security.strike.micros)},
                                 {tag::maturity_date, date}});
    return fields;
}

const char* side_of(const Request& request) {
    constexpr std::array sales{"2", "5", "6"};
    return request.side == Side::buy ? "1" : sales.at(request.short_sale);
}

Price limit_of(const Request& request, Price step) {
    if (!request.is_market) return request.price;
    const std::int64_t over = (request.price.micros % step.micros + step.micros) % step.micros;
    const bool rounds_up = over != 0 && request.side == Side::sell;
    return {request.price.micros - over + (rounds_up ? step.micros : 0)};
}

// A market order goes as a limit order at its collar, since that is all that it was charged for.
Fields terms_of(const Request& request, Price price_step) {
    constexpr std::array times_in_force{"0", "1", "3", "4", "7"};
    const Handling& handling = request.handling;
    const auto unless_zero = [](auto number) { return number == 0 ? "" : std::to_string(number); };
    return {{tag::handl_inst, "1"},
            {tag::ord_type, handling.is_stop() ? "4" : "2"},
            {tag::price, decimal_of(limit_of(request, price_step).micros)},
            {tag::stop_px, handling.is_stop() ? decimal_of(handling.stop_price.micros) : ""},
            {tag::time_in_force, times_in_force.at(raw(handling.time_in_force))},
            {tag::exec_inst, handling.post_only ? "6" : ""},
            {tag::max_floor, unless_zero(handling.display_quantity)},
            {tag::venue_data, unless_zero(request.venue_data)}};
}

// Digits beyond millionths are rounded. A missing field is zero.
Result<std::int64_t> micros_in(const fix::Incoming& message, int field) {
    const std::string& text = message.field(field);
    if (text.empty()) return 0;
    if (const auto exact = client::parse_decimal(text)) return *exact;
    const auto number = parse_number<double>(text);
    if (number && std::abs(*number) < 1e12) return price_near(*number).micros;
    return failure("tag {} is not a number", field);
}

Result<Quantity> quantity_in(const fix::Incoming& message, int field) {
    constexpr std::int64_t one = 1'000'000;
    const auto micros = micros_in(message, field);
    if (micros && *micros >= 0 && *micros % one == 0) return *micros / one;
    return failure("tag {} is not a whole quantity", field);
}

adapter::Security security_in(const fix::Incoming& message) {
    const std::string& symbol = message.field(tag::symbol);
    const std::string& type = message.field(tag::security_type);
    const std::string& code = message.field(tag::cfi_code);
    const std::string& month = message.field(tag::maturity_month_year);
    const Price strike{micros_in(message, tag::strike_price).value_or(0)};
    const bool is_option = type == "OPT" || code.starts_with('O') || strike != Price{};
    if (!is_option && type != "FUT" && !code.starts_with('F')) return {symbol};
    const bool is_put = message.field(tag::put_or_call) == "0" || code.starts_with("OP");
    const SecurityKind right = is_put ? SecurityKind::put : SecurityKind::call;
    const SecurityKind kind = is_option ? right : SecurityKind::future;
    const std::string& date =
        month.size() == 8 || !is_option ? month : message.field(tag::maturity_date);
    if (date.size() < (is_option ? 8 : 6)) {
        const std::string& own = message.field(tag::security_id);
        const bool has_own = !own.empty() && message.field(tag::security_id_source) == "8";
        return {has_own ? own : symbol, kind};
    }
    const std::string day = is_option ? "-" + date.substr(6) : "";
    return {"", kind, symbol, strike, date.substr(0, 4) + "-" + date.substr(4, 2) + day};
}

// An ExecID may come again on another day, or on the other side of a trade, but not on one order.
Result<Event> trade_in(const fix::Incoming& message, News news) {
    const auto quantity = quantity_in(message, tag::last_qty);
    const auto price = micros_in(message, tag::last_px);
    if (!quantity || !price) return tl::unexpected(quantity ? price.error() : quantity.error());
    const std::string& side = message.field(tag::side);
    if (side != "1" && side != "2" && side != "5" && side != "6") {
        return failure("its Side(54) is no buy or sale");
    }
    if (message.field(tag::exec_id).empty()) return failure("it has no ExecID(17)");
    const bool is_priced = !message.field(tag::last_px).empty();
    if (news != News::bust && !is_priced) return failure("it has no LastPx(31)");
    if (news != News::bust && message.field(tag::last_qty).empty()) {
        return failure("it has no LastQty(32)");
    }
    const std::string& order = message.field(tag::order_id);
    return Event{.news = news,
                 .id = message.field(tag::cl_ord_id),
                 .venue_id = order,
                 .quantity = is_priced ? *quantity : 0,
                 .price = {*price},
                 .trade = order + "/" + message.field(tag::exec_id),
                 .undoes = news == News::fill ? "" : order + "/" + message.field(tag::exec_ref_id),
                 .account = message.field(tag::account),
                 .security = security_in(message),
                 .side = side == "1" ? Side::buy : Side::sell,
                 .open = quantity_in(message, tag::leaves_qty).value_or(0)};
}

char letter_in(const fix::Incoming& message, int field) {
    const std::string& text = message.field(field);
    return text.size() == 1 ? text.front() : '\0';
}

// OrdStatus alone won't do: a pending change hides an acceptance, and proves none.
std::optional<News> state_in(char type, char status) {
    if (type == '8' || (type == 'I' && status == '8')) return News::rejected;
    if (type == '4' || type == 'C' || status == '2' || status == '4' || status == 'C') {
        return News::ended;
    }
    if (type == '3' || status == '3') return News::day_ended;
    const bool is_open = status == '0' || status == '1' || status == '7' || status == '9';
    if (type == '0' || type == '5' || (type == 'I' && is_open)) return News::accepted;
    return std::nullopt;
}

}  // namespace

fix::Outgoing message_for(const Request& request, Price price_step, std::int64_t wall_us) {
    constexpr std::array types{'D', 'G', 'F', 'H'};
    fix::Outgoing message{types.at(raw(request.ask)), fields_of(request.security)};
    const auto add = [&](const Fields& more) {
        message.fields.insert(message.fields.end(), more.begin(), more.end());
    };
    add({{tag::cl_ord_id, request.id},
         {tag::account, request.account},
         {tag::side, side_of(request)}});
    // With an OrderID, a venue might answer for an amend that it never got.
    if (request.ask == Ask::status) return message;
    add({{tag::orig_cl_ord_id, request.replaces},
         {tag::order_id, request.venue_id},
         {tag::order_qty, std::to_string(request.quantity)},
         {tag::transact_time, fix::timestamp_of(wall_us)}});
    if (request.ask != Ask::cancel) add(terms_of(request, price_step));
    return message;
}

Result<std::vector<Event>> events_in(const fix::Incoming& message) {
    std::vector<Event> events;
    const std::string& id = message.field(tag::cl_ord_id);
    if (message.field(tag::msg_type) == "9") {
        if (message.field(tag::cxl_rej_response_to) == "2") events.push_back({News::rejected, id});
        return events;
    }
    const char type = letter_in(message, tag::exec_type);
    // Many venues still give FIX 4.2's two types of fill.
    const bool is_fill = type == 'F' || type == '1' || type == '2';
    if (is_fill || type == 'G' || type == 'H') {
        auto trade =
            trade_in(message, is_fill ? News::fill : (type == 'G' ? News::correction : News::bust));
        if (!trade) return tl::unexpected(trade.error());
        events.push_back(std::move(*trade));
    }
    const auto news = state_in(type, letter_in(message, tag::ord_status));
    if (!news) return events;
    if (type == '5' && news != News::accepted) events.push_back({News::accepted, id});
    const std::string& venue_id = message.field(tag::order_id);
    events.push_back({*news, id, news == News::accepted ? venue_id : "",
                      quantity_in(message, tag::cum_qty).value_or(0)});
    return events;
}

}  // namespace headroom::fix_venue
