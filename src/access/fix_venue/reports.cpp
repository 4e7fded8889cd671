#include "fix_venue/reports.h"

#include <fmt/format.h>

#include "base/parse.h"
#include "base/result.h"
#include "base/units.h"
#include "broker/own_names.h"
#include "broker/tickets.h"
#include "client/names.h"
#include "fix_codec/dictionary.h"
#include "fix_codec/tags.h"
#include "protocol/passed_fields.h"

namespace headroom::fix_venue {
namespace {

using adapter::Event;
using adapter::News;
using adapter::Part;
using adapter::SecurityKind;

namespace tag {
using namespace fix::tag;
constexpr int exec_trans_type = 20;
constexpr int security_id_source = 22;
constexpr int security_id = 48;
constexpr int transact_time = 60;
constexpr int symbol_sfx = 65;
constexpr int trade_date = 75;
constexpr int opt_attribute = 206;
constexpr int factor = 228;
constexpr int contract_multiplier = 231;
constexpr int price_type = 423;
constexpr int day_cum_qty = 425;
constexpr int multi_leg_reporting_type = 442;
constexpr int quantity_type = 465;
constexpr int trade_report_trans_type = 487;
constexpr int no_sides = 552;
constexpr int no_legs = 555;
constexpr int trade_request_id = 568;
constexpr int trade_report_id = 571;
constexpr int mass_status_req_id = 584;
constexpr int qty_type = 854;
constexpr int trade_report_type = 856;
}  // namespace tag

constexpr std::int64_t one_lot = 1'000'000;

// Digits beyond millionths are rounded, which a trade then owns up to. A missing field is zero.
Result<std::int64_t> micros_in(const fix::Incoming& message, int field) {
    const std::string& text = message.field(field);
    if (text.empty()) return 0;
    if (const auto exact = client::parse_decimal(text)) return *exact;
    const auto number = parse_number<double>(text);
    if (number && std::abs(*number) < 1e12) return price_near(*number).micros;
    return failure("tag {} is not a number", field);
}

// The same, but it may be a fine price.
Result<Price> price_stated_in(const fix::Incoming& message, int field) {
    const std::string& text = message.field(field);
    if (text.size() > 7) {
        if (const auto exact = client::parse_price(text)) return *exact;
    }
    return micros_in(message, field).map([](std::int64_t micros) {
        return Price{std::clamp(micros, -Price::fine_base, Price::fine_base)};
    });
}

Result<Quantity> quantity_in(const fix::Incoming& message, int field) {
    const auto micros = micros_in(message, field);
    if (micros && *micros >= 0 && *micros % one_lot == 0) return *micros / one_lot;
    return failure("tag {} is not a whole quantity", field);
}

char letter_in(const fix::Incoming& message, int field) {
    const std::string& text = message.field(field);
    return text.size() == 1 ? text.front() : '\0';
}

[[gnu::always_inline]] inline bool is_among(char letter, std::string_view letters) {
    bool is_found = false;
    for (const char each : letters) is_found |= each == letter;
    return is_found;
}

// The OrdStatus of an order that may still trade today.
bool is_live(char status) { return is_among(status, "015679ADE"); }

bool is_spread(const fix::Incoming& message) {
    return message.field(tag::security_type) == "MLEG" ||
           message.field(tag::cfi_code).starts_with("MR");
}

std::string symbol_in(const fix::Incoming& message) {
    const std::string& suffix = message.field(tag::symbol_sfx);
    return suffix.empty() ? message.field(tag::symbol) : message.field(tag::symbol) + "." + suffix;
}

// Whatever else goes by a stock's Symbol, such as its warrants or a spread, gets a name that no
// instrument has.
adapter::Security stock_in(const fix::Incoming& message) {
    std::string symbol = symbol_in(message);
    const std::string& type = message.field(tag::security_type);
    const std::string& code = message.field(tag::cfi_code);
    constexpr std::array<std::string_view, 8> types{"", "CS", "PS", "MF", "ETF", "EQ", "NONE", "?"};
    const bool is_stock =
        std::ranges::find(types, type) != types.end() && (code.empty() || is_among(code[0], "ECX"));
    const bool is_stated =
        (!type.empty() && type != "NONE" && type != "?") || (!code.empty() && code[0] != 'X');
    return {.symbol = is_stock ? std::move(symbol) : fmt::format("{} ({}{})", symbol, type, code),
            .is_stated_stock = is_stated};
}

std::string dashed(const std::string& date) {
    return date.substr(0, 4) + "-" + date.substr(4, 2) + "-" + date.substr(6);
}

// A week or a day in MaturityMonthYear names a contract, and MaturityDate only describes one.
std::string futures_expiry(const std::string& month, const std::string& day) {
    if (month.size() > 6 && month.substr(6) != "00") return dashed(month);
    return month.substr(0, 4) + "-" + month.substr(4, 2) +
           (day.size() == 8 ? " " + dashed(day) : "");
}

adapter::Security security_in(const fix::Incoming& message) {
    const std::string symbol = symbol_in(message);
    const std::string& type = message.field(tag::security_type);
    const std::string& code = message.field(tag::cfi_code);
    const std::string& month = message.field(tag::maturity_month_year);
    const std::string& day = message.field(tag::maturity_date);
    const Price strike{micros_in(message, tag::strike_price).value_or(0)};
    const bool is_put = message.field(tag::put_or_call) == "0" || code.starts_with("OP");
    const bool is_call = message.field(tag::put_or_call) == "1" || code.starts_with("OC");
    const bool is_option = type == "OPT" || code.starts_with('O') || strike != Price{};
    const bool is_future =
        type == "FUT" || code.starts_with('F') || (type.empty() && !(month + day).empty());
    if (is_spread(message) || type == "WAR" || (!is_option && !is_future)) return stock_in(message);
    const SecurityKind right = is_put ? SecurityKind::put : SecurityKind::call;
    const SecurityKind kind = is_option ? right : SecurityKind::future;
    const std::string& date = month.size() == 8 || !is_option ? month : day;
    // A series that has been adjusted may have the same terms, and another version.
    const std::string& version = message.field(tag::opt_attribute);
    const bool is_unclear =
        is_put == is_call || (!day.empty() && day != date) || (!version.empty() && version != "0");
    const bool is_monthly = is_option && month.size() == 6;
    const std::string named = is_monthly ? month.substr(0, 4) + "-" + month.substr(4) : "";
    if (date.size() < (is_option ? 8 : 6) || (is_option && is_unclear)) {
        const std::string& own = message.field(tag::security_id);
        const bool has_own = !own.empty() && message.field(tag::security_id_source) == "8";
        return {.symbol = has_own ? own : symbol, .kind = kind, .month = named};
    }
    return {"", kind, symbol, strike, is_option ? dashed(date) : futures_expiry(month, day), named};
}

Part part_in(const fix::Incoming& message) {
    const char reported = letter_in(message, tag::multi_leg_reporting_type);
    if (reported == '2') return Part::leg;
    return reported == '3' || is_spread(message) ? Part::summary : Part::whole;
}

// So that all of a trade's fit in VenueIds::fields.
std::string fields_of_trade(const fix::Incoming& message) {
    constexpr std::size_t value_bytes_max = 20;
    PassedFields fields;
    for (const int tag : {tag::last_mkt, tag::last_liquidity_ind, tag::commission, tag::comm_type,
                          tag::comm_currency}) {
        const std::string& value = message.field(tag);
        if (!value.empty() && value.size() <= value_bytes_max) fields.push_back({tag, value});
    }
    return text_of(fields);
}

std::string fields_of_rejection(const fix::Incoming& message) {
    const std::string& text = message.field(tag::text);
    return text.empty() ? "" : text_of(PassedFields{{tag::text, text.substr(0, 120)}});
}

// What any report says of its order.
Event order_in(const fix::Incoming& message, News news) {
    const char side = letter_in(message, tag::side);
    return {.news = news,
            .id = message.field(tag::cl_ord_id),
            .venue_id = message.field(tag::order_id),
            .account = message.field(tag::account),
            .security = security_in(message),
            .side = side == '1' || side == '3' ? Side::buy : Side::sell,
            .open = quantity_in(message, tag::leaves_qty).value_or(0),
            .is_verbatim = is_among(side, "123456"),
            .part = part_in(message),
            .replaces = message.field(tag::orig_cl_ord_id),
            .short_sale = side == '5'   ? ShortSale::short_sale
                          : side == '6' ? ShortSale::exempt
                                        : ShortSale::none};
}

Result<> read_trade(const fix::Incoming& message, Event& trade) {
    const auto quantity = quantity_in(message, tag::last_qty);
    const auto price = price_stated_in(message, tag::last_px);
    trade.quantity = quantity.value_or(0);
    trade.price = price.value_or(Price{});
    if (trade.news == News::unreadable) return failure("its type is not one that is booked");
    if (!quantity || !price) return tl::unexpected(quantity ? price.error() : quantity.error());
    if (message.field(tag::exec_id).empty()) return failure("it has no ExecID(17)");
    if (trade.news == News::bust) return {};
    if (const std::string& stated = message.field(tag::last_px);
        !client::parse_decimal(stated) && !client::parse_price(stated)) {
        trade.cause = stated;
    }
    if (!trade.is_verbatim) return failure("its Side(54) is no buy or sale");
    if (message.field(tag::last_px).empty()) return failure("it has no LastPx(31)");
    if (message.field(tag::last_qty).empty()) return failure("it has no LastQty(32)");
    return {};
}

// The units in one of its quantity. Zero if it doesn't say.
Result<double> multiplier_in(const fix::Incoming& message) {
    const std::string& type = message.field(tag::qty_type);
    const std::string& older_type = message.field(tag::quantity_type);
    if (!type.empty() && type != "0" && type != "1")
        return failure("its QtyType(854) is {:?}", type);
    if (!older_type.empty() && older_type != "1" && older_type != "6") {
        return failure("its QuantityType(465) is {:?}", older_type);
    }
    if (type == "0" || older_type == "1") return 1;
    const std::string& text = message.field(tag::contract_multiplier);
    const auto multiplier = text.empty() ? 0 : parse_number<double>(text);
    if (multiplier && *multiplier >= 0) return *multiplier;
    return failure("its ContractMultiplier(231) is {:?}", text);
}

// Letter case counts: GBp is a hundredth of GBP.
Result<> check_price_unit(const fix::Incoming& message, std::string_view currency) {
    if (const std::string& stated = message.field(tag::currency);
        !stated.empty() && stated != currency) {
        return failure("it is in {:?}, and the books in {}", stated, currency);
    }
    if (const std::string& type = message.field(tag::price_type); !type.empty() && type != "2") {
        return failure("its PriceType(423) is {:?}, which is no price per unit", type);
    }
    if (const std::string& factor = message.field(tag::factor);
        !factor.empty() && parse_number<double>(factor) != 1) {
        return failure("its Factor(228) is {:?}", factor);
    }
    return {};
}

// An ExecID may come again on the other side of a trade, but not on one order in one day.
Event trade_in(const fix::Incoming& message, News news) {
    Event trade = order_in(message, news);
    const std::string& own = message.field(tag::exec_id);
    trade.trade =
        trade.venue_id + "/" + (own.empty() ? "#" + message.field(tag::msg_seq_num) : own);
    if (news == News::bust || news == News::correction) {
        trade.undoes = trade.venue_id + "/" + message.field(tag::exec_ref_id);
        trade.is_latest = true;
    }
    // Under Pending Replace an amend's ClOrdID proves nothing, so the trade gets the order's first.
    if (const auto name = broker::RequestName::parse(trade.id);
        name && message.field(tag::ord_status) == "E") {
        trade.id = broker::RequestName{name->books, name->number}.text();
    }
    trade.venue_fields = fields_of_trade(message);
    trade.legs = parse_number<std::uint16_t>(message.field(tag::no_legs)).value_or(0);
    trade.filled = quantity_in(message, tag::cum_qty).value_or(0);
    trade.day = parse_number<std::int32_t>(message.field(tag::trade_date)).value_or(0);
    // A venue that sends a trade again may give it the time of that.
    const bool is_timed = message.field(tag::poss_resend) != "Y";
    if (is_timed)
        trade.time_s =
            fix::parse_timestamp(message.field(tag::transact_time)).value_or(0) / 1'000'000;
    trade.may_be_repeat = !is_timed;
    // Some venues give a bust or correction the ExecID of its trade.
    if (trade.trade == trade.undoes) {
        trade.trade +=
            news == News::bust
                ? "/bust"
                : fmt::format("/{}x{}", quantity_in(message, tag::last_qty).value_or(0),
                              price_stated_in(message, tag::last_px).value_or(Price{}).micros);
    }
    if (const Result<> read = read_trade(message, trade); !read) {
        trade.news = News::unreadable;
        trade.cause = read.error();
    }
    trade.is_verbatim = true;
    return trade;
}

// Many venues still give FIX 4.2's two types of fill, and its ExecTransType to undo them.
std::optional<News> trade_news_in(const fix::Incoming& message, char type) {
    const std::string& transaction = message.field(tag::exec_trans_type);
    if (type == 'I') return std::nullopt;
    if (type == 'H' || transaction == "1") return News::bust;
    if (type == 'G' || transaction == "2") return News::correction;
    if (is_among(type, "F12"))
        return transaction.empty() || transaction == "0" ? News::fill : News::unreadable;
    if (is_among(type, "03456789ABCDE") || quantity_in(message, tag::last_qty) == 0)
        return std::nullopt;
    return News::unreadable;
}

// OrdStatus alone won't do: a pending change hides an acceptance, and proves none.
std::optional<News> state_in(const fix::Incoming& message, char type, bool undoes) {
    const char status = letter_in(message, tag::ord_status);
    if (type == '8' && message.field(tag::ord_rej_reason) == "6") {
        return News::rumour;  // A repeat was rejected, and its first may stand.
    }
    if (type == '8' || (type == 'I' && status == '8')) return News::rejected;
    const auto has_leaves = [&] { return quantity_in(message, tag::leaves_qty) != 0; };
    if (is_among(type, "34C") && is_live(status) &&
        (has_leaves() || message.field(tag::leaves_qty).empty())) {
        return News::rumour;  // Only a part may have been cancelled.
    }
    // Such a status may be that of the terms which are replaced, or of one of the order's parts.
    if ((type == '5' ? is_among(status, "24C") : is_among(type, "F12") && status == '2') &&
        has_leaves()) {
        return News::rumour;
    }
    if ((!undoes && is_among(type, "4C")) || is_among(status, "24C")) return News::ended;
    if (type == '3' || is_among(status, "3B")) return News::day_ended;
    const bool is_open = is_among(status, "01579D") && !is_among(type, "6AE");
    if (is_among(type, "05")) return News::accepted;
    if (type == 'D' || is_open) return News::described;
    return std::nullopt;
}

// A status of an order that may trade though it is not open. A Pending New may be all that is left
// of one that went ahead of the books.
std::optional<Event> listed_in(const fix::Incoming& message, char type) {
    if (message.field(tag::mass_status_req_id).empty() && type != 'A' &&
        (type != 'I' || !is_among(letter_in(message, tag::ord_status), "6AE"))) {
        return std::nullopt;
    }
    Event order = order_in(message, News::listed);
    const char status = letter_in(message, tag::ord_status);
    const char life = letter_in(message, tag::time_in_force);
    const bool lasts = life == 0 ? order.open > 0 : is_among(life, "156");
    if (!is_among(status, "6AE") && !(is_among(status, "3B") && lasts)) return std::nullopt;
    order.is_latest =
        is_among(status, "6AE") && (type != 'A' || !message.field(tag::mass_status_req_id).empty());
    if (is_among(status, "6E") && !order.replaces.empty()) order.id = order.replaces;
    order.quantity = quantity_in(message, tag::cum_qty).value_or(0);
    order.open =
        std::max(order.open, quantity_in(message, tag::order_qty).value_or(0) - order.quantity);
    return order;
}

// For a state that is no trade. `filled` is given if the drop copy must have brought a trade with
// that count, unless that was before the founding.
void read_count(const fix::Incoming& message, char type, Event& state) {
    const char life = letter_in(message, tag::time_in_force);
    const bool has_just_traded =
        is_among(type, "4C") && (quantity_in(message, tag::last_qty) != 0 || is_among(life, "34"));
    const bool has_days_count = !message.field(tag::day_cum_qty).empty();
    const bool is_idle = has_days_count && quantity_in(message, tag::day_cum_qty) == 0;
    if (!has_just_traded && (!is_among(type, "34C") || is_idle)) return;
    state.is_lasting = !has_days_count && is_among(life, "156");
    state.filled = state.quantity;
    state.may_be_repeat = !has_just_traded;
}

std::vector<Event> events_in_execution(const fix::Incoming& message) {
    std::vector<Event> events;
    events.reserve(2);
    const char type =
        message.field(tag::exec_trans_type) == "3" ? 'I' : letter_in(message, tag::exec_type);
    const auto traded = trade_news_in(message, type);
    if (traded) events.push_back(trade_in(message, *traded));
    if (auto listed = listed_in(message, type)) events.push_back(std::move(*listed));
    const auto news = state_in(message, type, traded == News::bust || traded == News::correction);
    if (!news) return events;
    Event state = order_in(message, *news);
    // A list of all orders may have the end of one that was replaced, beside its replacement.
    state.is_latest = is_among(type, "5DI") &&
                      (news != News::ended || message.field(tag::mass_status_req_id).empty());
    if (traded) {
        state.trade = events.front().trade;
        state.undoes = events.front().undoes;
    }
    const bool is_whole =
        message.field(tag::cum_qty).empty() && message.field(tag::ord_status) == "2";
    const int filled_tag = is_whole ? tag::order_qty : tag::cum_qty;
    state.quantity = (micros_in(message, filled_tag).value_or(0) + one_lot - 1) / one_lot;
    if (!traded) read_count(message, type, state);
    state.price = price_stated_in(message, tag::price).value_or(Price{});
    if (message.field(tag::leaves_qty).empty() && adapter::is_open(*news)) {
        state.open = std::max<Quantity>(
            0, quantity_in(message, tag::order_qty).value_or(0) - state.quantity);
    }
    const Quantity total = quantity_in(message, tag::order_qty).value_or(0);
    if (news == News::rejected) {
        state.may_be_repeat = type != 'I';
        state.quantity = total;
        state.venue_fields = fields_of_rejection(message);
        state.open = is_live(letter_in(message, tag::ord_status)) ? 1 : 0;
    }
    // A CumQty below the OrderQty lacks busted lots, and may be an amend's total by chance.
    if (traded == News::fill && message.field(tag::ord_status) == "2" &&
        state.quantity >= std::max<Quantity>(1, total)) {
        events.insert(events.begin(), state)->news = News::completed;
    }
    if (!traded && news == News::ended && total > 0) {
        events.push_back(state);
        events.back().news = News::completed;
        events.back().quantity = total;
        if (type == 'I') state.open = std::max<Quantity>(0, total - state.quantity);
    }
    if (type == '5' && news != News::accepted) {
        events.push_back(state);
        events.back().news = News::accepted;
    }
    events.push_back(std::move(state));
    return events;
}

// It is not booked, as its trade may also come as an ExecutionReport under another name. One that
// has that report's OrderID and ExecID is a repeat.
Event side_in_capture(const fix::Incoming& message) {
    Event trade = trade_in(message, News::unreadable);
    trade.cause = "it is a TradeCaptureReport";
    trade.is_listed = !message.field(tag::trade_request_id).empty();
    const auto is_new = [&](int field) {
        return message.field(field).empty() || message.field(field) == "0";
    };
    if (is_new(tag::trade_report_trans_type) && is_new(tag::trade_report_type) &&
        !is_among(letter_in(message, tag::exec_type), "GH")) {
        return trade;
    }
    // With an ExecID of its own, it has the name of its ExecutionReport too.
    const std::string& undone = message.field(tag::exec_ref_id);
    if (!undone.empty() && undone != message.field(tag::exec_id)) {
        trade.undoes = trade.venue_id + "/" + undone;
        return trade;
    }
    const bool corrects =
        message.field(tag::exec_type) == "G" || message.field(tag::trade_report_trans_type) == "2";
    if (trade.is_listed) trade.undoes = trade.trade;
    trade.trade +=
        "/" + message.field(tag::trade_report_id) + (trade.is_listed && !corrects ? "/bust" : "");
    return trade;
}

// Side(54) begins each entry of NoSides(552). A side with no Account beside one that has it is the
// other party's.
std::vector<Event> events_in_capture(const fix::Incoming& message) {
    const auto& fields = message.fields;
    const auto next_side = [&](auto from) {
        return std::ranges::find(from, fields.end(), tag::side, &fix::Field::tag);
    };
    const auto first = next_side(fields.begin());
    if (first == fields.end() || message.field(tag::no_sides).empty())
        return {side_in_capture(message)};
    std::vector<Event> sides;
    for (auto begin = first; begin != fields.end();) {
        const auto end = next_side(begin + 1);
        fix::Incoming one{{std::exchange(begin, end), end}};
        one.fields.insert(one.fields.end(), fields.begin(), first);
        std::copy_if(first, fields.end(), std::back_inserter(one.fields),
                     [](const fix::Field& each) {
                         constexpr std::array of_a_side{tag::order_id, tag::cl_ord_id, tag::account,
                                                        tag::exec_ref_id, tag::currency};
                         return std::ranges::count(of_a_side, each.tag) == 0;
                     });
        Event side = side_in_capture(one);
        if (side.account.empty() && !message.field(tag::account).empty()) continue;
        if (std::ranges::count(sides, side.trade, &Event::trade) != 0)
            side.trade += fmt::format("/{}", sides.size() + 1);
        sides.push_back(std::move(side));
    }
    return sides;
}

std::vector<Event> events_in_cancel_reject(const fix::Incoming& message) {
    const char status = letter_in(message, tag::ord_status);
    // FIX asks for an OrderID even if the venue has no such order.
    const bool is_known = status != '8' && message.field(tag::order_id) != "NONE";
    const std::string venue_id = is_known ? message.field(tag::order_id) : "";
    const std::string& id = message.field(tag::cl_ord_id);
    const std::string& reason = message.field(tag::cxl_rej_reason);
    const Quantity open = is_known && is_live(status) ? 1 : 0;
    if (message.field(tag::cxl_rej_response_to) == "2") {
        // A repeat was refused, and its first may be pending.
        if (reason == "6" || (reason == "3" && status == 'E')) return {{News::rumour, id}};
        return {{.news = News::rejected,
                 .id = id,
                 .venue_id = venue_id,
                 .open = open,
                 .may_be_repeat = true,
                 .venue_fields = fields_of_rejection(message)}};
    }
    if (is_among(status, "4C") || (reason == "1" && status != '2' && open == 0)) {
        return {{News::unknown, message.field(tag::orig_cl_ord_id), venue_id}};
    }
    if (status == '2' || status == '6' || reason == "3") return {};
    return {{.news = News::kept, .id = id, .venue_id = venue_id, .open = open}};
}

// Only an order or an amend is undone by being refused.
std::vector<Event> events_in_reject(const fix::Incoming& message, const Sent& refused) {
    const char stated =
        message.field(tag::ref_msg_type) == "AB" ? 'D' : letter_in(message, tag::ref_msg_type);
    const char type = stated != 0 ? stated : refused.type;
    // A name is surer than a number, which comes again after a reset.
    const std::string& named = message.field(tag::business_reject_ref_id);
    const bool goes_by_name = type != refused.type || broker::RequestName::parse(named);
    const std::string& id = goes_by_name ? named : refused.id;
    if (is_among(type, "DG"))
        return {{.news = News::rejected,
                 .id = id,
                 .may_be_repeat = true,
                 .venue_fields = fields_of_rejection(message)}};
    if (message.field(tag::business_reject_reason) != "1" || type != refused.type) return {};
    return {{News::unknown, type == 'F' ? refused.replaces : refused.id}};
}

// FIX 4.4's types that neither tell of a trade nor change one: advertisements, news, lists' states,
// quotes, market and reference data, position reports, collateral, settlement instructions, and the
// answers to mass cancels, registrations, lists of trades and users' requests.
bool is_harmless(std::string_view type) {
    constexpr std::string_view types =
        " 6 7 B C N R S T W X Y Z b d f h i p r w y AA AG AH AI AO AP AQ AV AX AY AZ BA BC BD BF "
        "BG ";
    return fix::is_session_type(type) ||
           types.find(fmt::format(" {} ", type)) != std::string_view::npos;
}

// With no one Account, any account's trade may be in it. A minute's such messages are held as one.
Event event_in_unknown(const fix::Incoming& message) {
    const std::string& type = message.field(tag::msg_type);
    const std::string what =
        message.oversized ? "too long to be read" : fmt::format("of the unknown type {:?}", type);
    const auto names_another = [&](const fix::Field& each) {
        return each.tag == tag::account && each.value != message.field(tag::account);
    };
    if (message.oversized || message.field(tag::account).empty() ||
        std::ranges::any_of(message.fields, names_another)) {
        const std::string minute =
            message.field(tag::sending_time).substr(0, std::string_view("20270319-12:00").size());
        return {.news = News::missed,
                .trade = "unread/" + minute,
                .cause = fmt::format("the log has the venue's messages of {:?} that are {}", minute,
                                     what)};
    }
    Event trade = trade_in(message, News::unreadable);
    trade.trade += fmt::format("/{}#{}", type, message.field(tag::msg_seq_num));
    trade.cause = "it is " + what;
    return trade;
}

// The CumQty of a report that is no trade by its type, but has one's marks. Zero for any other.
// Some venues put the lots that are cancelled or stopped in LastQty, and some repeat the last fill.
Quantity count_beside_a_trade(const fix::Incoming& message, char type) {
    const Quantity last = quantity_in(message, tag::last_qty).value_or(0);
    const Quantity count =
        message.field(tag::cum_qty).empty() ? last : quantity_in(message, tag::cum_qty).value_or(0);
    if (type == 'F') return last == 0 ? count : 0;
    const bool is_new_and_filled = type == '0' && message.field(tag::ord_status) == "2";
    const bool has_last = last != 0 && last <= count && micros_in(message, tag::last_px) != 0;
    return is_among(type, "0345689ABCDE") && (has_last || is_new_and_filled) ? count : 0;
}

// The books then hold it, unless they have a trade with that count.
void add_outside_count(const fix::Incoming& message, std::vector<Event>& events) {
    if (message.field(tag::msg_type) != "8" || message.oversized ||
        broker::RequestName::is_signed(message.field(tag::cl_ord_id)) ||
        is_among(letter_in(message, tag::exec_trans_type), "123")) {
        return;
    }
    const Quantity count = count_beside_a_trade(message, letter_in(message, tag::exec_type));
    if (count == 0) return;
    const auto is_state = [](const Event& each) {
        return each.news == News::rumour && each.trade.empty();
    };
    if (std::ranges::none_of(events, is_state)) {
        events.push_back(order_in(message, News::rumour));
        events.back().open = std::max<Quantity>(1, events.back().open);  // It tells of no end.
    }
    for (Event& state : events) {
        if (!is_state(state) || state.filled != 0) continue;
        state.filled = count;
        state.is_lasting = is_among(letter_in(message, tag::time_in_force), "156");
        state.may_be_repeat =
            state.is_lasting || !is_among(letter_in(message, tag::exec_type), "04C");
        if (state.cause == broker::shown_as_new) state.cause.clear();
    }
}

}  // namespace

std::vector<Event> events_in_copy(const fix::Incoming& message) {
    std::vector<Event> events;
    for (Event& event : events_in(message)) {
        const bool has_changed =
            is_among(letter_in(message, tag::exec_type), "5D") && adapter::is_open(event.news);
        const bool is_state =
            !is_trade(event.news) && event.news != News::completed && event.news != News::missed;
        if (is_state) {
            const bool is_new = event.news == News::accepted && !has_changed && !event.id.empty() &&
                                !broker::RequestName::parse(event.id);
            if (!has_changed && !is_new && event.news != News::ended && event.filled == 0) continue;
            if (is_new) event.cause = broker::shown_as_new;
            if (event.news == News::day_ended) event.cause = broker::done_for_the_day;
            event.news = News::rumour;
        }
        event.is_latest = is_state && has_changed;
        events.push_back(std::move(event));
    }
    add_outside_count(message, events);
    return events;
}

std::vector<Event> events_in_shadow_copy(const fix::Incoming& message) {
    std::vector<Event> events = events_in(message);
    if (events.empty() && message.field(tag::msg_type) == "8")
        events.push_back(order_in(message, News::listed));
    if (std::ranges::none_of(events, &Event::filled)) {
        std::vector<Event> counts;
        add_outside_count(message, counts);
        events.insert(events.begin(), counts.begin(), counts.end());
    }
    return events;
}

// Its new name keeps it apart from a copy on the other session that says nothing of its units.
void read_units(const fix::Incoming& message, std::string_view currency, Event& trade) {
    if (!is_trade(trade.news) || trade.news == News::bust) return;
    const auto multiplier =
        check_price_unit(message, currency).and_then([&] { return multiplier_in(message); });
    trade.multiplier = multiplier.value_or(0);
    if (multiplier) return;
    trade.news = News::unreadable;
    trade.trade += "/units";
    trade.cause = multiplier.error();
}

Price stop_price_in(const fix::Incoming& message) {
    const Price stop = price_stated_in(message, tag::stop_px).value_or(Price{});
    return stop == Price{} ? no_stop : stop;
}

std::vector<Event> events_in(const fix::Incoming& message, const Sent& refused) {
    const std::string& type = message.field(tag::msg_type);
    if (message.oversized && !is_harmless(type)) return {event_in_unknown(message)};
    if (type == "8") return events_in_execution(message);
    if (type == "9") return events_in_cancel_reject(message);
    if (type == "3" || type == "j") return events_in_reject(message, refused);
    if (type == "AE") return events_in_capture(message);
    if (is_harmless(type)) return {};
    return {event_in_unknown(message)};
}

}  // namespace headroom::fix_venue
