#include "fix_venue/venue/book.h"

#include <algorithm>

namespace test_venue {
namespace {

namespace tag = FIX::FIELD;
constexpr int script_tag = 20001;

void send(const FIX::SessionID& session, const char* type, const Fields& fields) {
    FIX::Message message;
    message.getHeader().setField(tag::MsgType, type);
    for (const auto& field : fields) {
        if (!field.second.empty()) message.setField(field.first, field.second);
    }
    FIX::Session::sendToTarget(message, session);
}

std::string at(const Fields& fields, int field) {
    const auto found = fields.find(field);
    return found == fields.end() ? "" : found->second;
}

}  // namespace

void Book::fromApp(const FIX::Message& message, const FIX::SessionID& /*session*/) noexcept {
    Fields fields;
    for (const auto& field : message) fields[field.getTag()] = field.getString();
    const std::string type = fields[tag::MsgType] = message.getHeader().getField(tag::MsgType);
    if (type == "AF") return list_open();
    if (type == "AD") return list_trades(fields[tag::TradeRequestID]);
    ++requests;
    if (type == "H") return on_status(fields);
    if (!used_.insert(fields[tag::ClOrdID]).second) ++faults;
    if (type != "F") last_order = message.toString();
    if (type == "D") return on_order(fields);
    if (type == "AB") return on_spread(fields, message);
    if (holds) return held.push_back(fields);
    on_change(fields);
}

void Book::toAdmin(FIX::Message& message, const FIX::SessionID& /*session*/) {
    if (message.getHeader().getField(tag::MsgType) != "3") return;
    ++faults;
    std::cerr << "rejected: " << message.toString() << '\n';
}

void Book::release_held() {
    holds = false;
    for (const Fields& fields : held) on_change(fields);
    held.clear();
}

void Book::on_order(Fields fields) {
    ++orders;
    fields[tag::OrderID] = "V" + std::to_string(book_.size());
    places_[fields[tag::ClOrdID]] = book_.size();
    book_.push_back({fields, std::stol(fields[tag::OrderQty])});
    Order& order = book_.back();
    if (std::stoull("0" + fields[script_tag]) >> 62 == 3) {
        return end(order, '8', {{tag::Text, "as scripted"}});
    }
    report(order, '0');
    start_script(order);
}

// It has two legs. The second trades at 2, or at 78.9 unless it is an option.
void Book::on_spread(const Fields& fields, const FIX::Message& message) {
    const std::size_t place = book_.size();
    Fields whole = fields;
    whole[tag::MultiLegReportingType] = "3";
    on_order(whole);
    double net = std::stod(at(fields, tag::Price));
    for (const int number : {2, 1}) {
        const FIX::FieldMap& group = message.getGroupRef(number, tag::NoLegs);
        Order leg{book_[place].fields};
        leg.end = '2';
        leg.fields[tag::MultiLegReportingType] = "2";
        for (const auto& twins : std::map<int, int>{{tag::LegSymbol, tag::Symbol},
                                                    {tag::LegSecurityID, tag::SecurityID},
                                                    {tag::LegSecurityType, tag::SecurityType},
                                                    {tag::LegCFICode, tag::CFICode},
                                                    {tag::LegStrikePrice, tag::StrikePrice},
                                                    {tag::LegMaturityDate, tag::MaturityDate},
                                                    {tag::LegSide, tag::Side}}) {
            leg.fields[twins.second] =
                group.isSetField(twins.first) ? group.getField(twins.first) : "";
        }
        const int sign = leg.fields[tag::Side] == "1" ? 1 : -1;
        const double second = leg.fields[tag::SecurityType] == "OPT" ? 2 : 78.9;
        const double price = number == 2 ? second : sign * net;
        net -= sign * price;
        leg.fields[tag::Price] = std::to_string(price);
        book_[place].legs[book_.size()] = std::stol(group.getField(tag::LegRatioQty));
        book_.push_back(leg);
    }
}

// As the simulated exchange does, by the table in docs/internals/simulators.md.
void Book::start_script(Order& order) {
    const std::uint64_t script = std::stoull("0" + at(order.fields, script_tag));
    const std::string life = at(order.fields, tag::TimeInForce);
    const bool is_immediate = life == "3" || life == "4";
    if (script >> 62 == 0 && !is_immediate) return;
    order.to_fill = static_cast<long>(script >> 32 & 0x3fffffff);
    if (life == "4" && order.to_fill < order.quantity) order.to_fill = 0;
    order.steps_left = script >> 62 == 2 ? 4 : 1;
    order.step = std::chrono::microseconds(script & 0xffffffff) / order.steps_left;
    order.due = Clock::now() + order.step;
}

void Book::play_scripts() {
    for (std::size_t place = 0; place < book_.size(); ++place) {
        Order& order = book_[place];
        if (order.end != 0 || order.steps_left == 0 || order.due > Clock::now()) continue;
        const long left = std::min(order.to_fill, order.quantity) - order.filled;
        if (left >= order.steps_left) fill(place, left / order.steps_left);
        order.due += order.step;
        if (--order.steps_left == 0 && order.end == 0) end(order, 'C');
    }
}

void Book::on_change(Fields fields) {
    const bool is_cancel = fields[tag::MsgType] == "F";
    const std::string original = fields[tag::OrigClOrdID];
    const auto found = places_.find(original);
    Order* order = found == places_.end() ? nullptr : &book_[found->second];
    const long quantity = std::stol(fields[tag::OrderQty]);
    const bool is_refused = std::stoull("0" + fields[script_tag]) >> 62 == 3;
    if (order == nullptr || order->end != 0 || order->fields[tag::ClOrdID] != original ||
        (!is_cancel && (quantity <= order->filled || is_refused))) {
        return send(orders_session_, "9",
                    {{tag::OrderID, "NONE"},
                     {tag::ClOrdID, fields[tag::ClOrdID]},
                     {tag::OrigClOrdID, original},
                     {tag::OrdStatus, "8"},
                     {tag::CxlRejResponseTo, is_cancel ? "1" : "2"}});
    }
    if (is_cancel) {
        return end(*order, '4',
                   {{tag::ClOrdID, fields[tag::ClOrdID]}, {tag::OrigClOrdID, original}});
    }
    fields[tag::OrderID] = order->fields[tag::OrderID];
    places_[fields[tag::ClOrdID]] = found->second;
    order->fields = fields;
    order->quantity = quantity;
    report(*order, '5', {{tag::OrigClOrdID, original}});
    start_script(*order);
}

void Book::on_status(const Fields& fields) {
    const std::string id = at(fields, tag::ClOrdID);
    const auto is_this = [&](const Fields& each) { return at(each, tag::ClOrdID) == id; };
    const auto found = places_.find(id);
    Order unknown{fields};
    unknown.fields[tag::OrderID] = "NONE";
    unknown.end = std::any_of(held.begin(), held.end(), is_this) ? 'E' : '8';
    report(found == places_.end() ? unknown : book_[found->second], 'I');
}

void Book::fill(std::size_t place, long quantity) {
    Order& order = book_[place];
    order.filled += quantity;
    if (order.filled >= order.quantity) order.end = '2';
    const Fields last{{tag::LastQty, std::to_string(quantity)},
                      {tag::LastPx, order.fields[tag::Price]},
                      {tag::LastMkt, "ARCX"},
                      {tag::LastLiquidityInd, "1"},
                      {tag::Commission, "0.35"}};
    for (const auto& leg : order.legs) fill(leg.first, quantity * leg.second);
    const std::string id = report(order, 'F', last);
    if (order.legs.empty()) trades_.push_back({place, id, quantity});
}

void Book::end(Order& order, char status, Fields more) {
    order.end = status;
    report(order, status, std::move(more));
}

// Returns the ExecID.
std::string Book::report(const Order& order, char type, Fields more) {
    const char open = order.filled == 0 ? '0' : '1';
    more.insert(
        {{tag::ExecID, "E" + std::to_string(++reports)},
         {tag::ExecType, {type}},
         {tag::OrdStatus, {order.end != 0 ? order.end : open}},
         {tag::CumQty, std::to_string(order.filled)},
         {tag::LeavesQty, std::to_string(order.end != 0 ? 0 : order.quantity - order.filled)},
         {tag::AvgPx, "0"}});
    for (const int field : {tag::OrderID, tag::ClOrdID, tag::Account, tag::Symbol, tag::Side,
                            tag::SecurityType, tag::PutOrCall, tag::StrikePrice, tag::MaturityDate,
                            tag::CFICode, tag::MultiLegReportingType}) {
        more.emplace(field, at(order.fields, field));
    }
    if (!more[tag::ClOrdID].empty()) send(orders_session_, "8", more);
    if (type != 'I') send(drop_session_, "8", more);
    return more[tag::ExecID];
}

void Book::fill_open(long quantity) {
    for (std::size_t place = 0; place < book_.size(); ++place) {
        const Order& order = book_[place];
        if (order.end == 0) fill(place, std::min(quantity, order.quantity - order.filled));
    }
}

void Book::cancel_open() {
    for (Order& order : book_) {
        if (order.end == 0) end(order, '4');
    }
}

void Book::list_open() {
    if (!lists_orders)
        return send(orders_session_, "j",
                    {{tag::RefMsgType, "AF"}, {tag::BusinessRejectReason, "3"}});
    for (const Order& order : book_) {
        if (order.end == 0) report(order, 'I');
    }
}

void Book::list_trades(const std::string& request) {
    if (!lists) return;
    send(drop_session_, "AQ",
         {{tag::TradeRequestID, request},
          {tag::TotNumTradeReports, std::to_string(trades_.size())},
          {tag::TradeRequestResult, "0"},
          {tag::TradeRequestStatus, "0"}});
    for (const Trade& trade : trades_) {
        const Fields& order = book_[trade.order].fields;
        Fields fields{{tag::TradeRequestID, request},
                      {tag::TradeReportID, "T" + trade.id},
                      {tag::ExecID, trade.id},
                      {tag::LastQty, std::to_string(trade.quantity)},
                      {tag::LastPx, at(order, tag::Price)}};
        for (const int field : {tag::OrderID, tag::Account, tag::Symbol, tag::Side}) {
            fields.emplace(field, at(order, field));
        }
        send(drop_session_, "AE", fields);
    }
}

void Book::rest(Fields order, long quantity) {
    order[tag::OrderID] = "V" + std::to_string(book_.size());
    places_[order[tag::ClOrdID]] = book_.size();
    book_.push_back({order, quantity});
}

void Book::trade_outside(const Fields& order, long quantity) {
    book_.push_back({order, quantity});
    book_.back().fields[tag::OrderID] = "V" + std::to_string(book_.size() - 1);
    fill(book_.size() - 1, quantity);
}

bool Book::undo(long quantity) {
    const auto trade = std::find_if(trades_.rbegin(), trades_.rend(),
                                    [](const Trade& each) { return each.quantity != 0; });
    if (trade == trades_.rend()) return false;
    Order& order = book_[trade->order];
    order.filled += quantity - trade->quantity;
    trade->quantity = quantity;
    Fields fields{{tag::ExecRefID, trade->id}};
    if (quantity != 0) {
        fields[tag::LastQty] = std::to_string(quantity);
        fields[tag::LastPx] = order.fields[tag::Price];
    }
    trade->id = report(order, quantity == 0 ? 'H' : 'G', fields);
    return true;
}

std::string Book::positions() const {
    std::map<std::string, long> net;
    for (const Trade& trade : trades_) {
        const Fields& fields = book_[trade.order].fields;
        const std::string own = at(fields, tag::SecurityID);
        net[at(fields, tag::Account) + "," + (own.empty() ? at(fields, tag::Symbol) : own)] +=
            at(fields, tag::Side) == "1" ? trade.quantity : -trade.quantity;
    }
    std::string text;
    for (const auto& each : net) {
        if (each.second != 0) text += each.first + "," + std::to_string(each.second) + ";";
    }
    return text;
}

long Book::playing() const {
    return std::count_if(book_.begin(), book_.end(),
                         [](const Order& each) { return each.end == 0 && each.steps_left > 0; });
}

long Book::open_orders() const {
    return std::count_if(book_.begin(), book_.end(),
                         [](const Order& each) { return each.end == 0; });
}

}  // namespace test_venue
