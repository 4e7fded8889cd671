// A FIX venue with no sockets, which keeps the truth about its orders and trades. Each seed gives
// it other habits. Its two sessions are queues, which a test empties as badly as it likes.
#pragma once

#include <deque>
#include <random>
#include <set>

#include "base/units.h"
#include "client/names.h"
#include "fix_codec/codec.h"
#include "headroom/adapter.h"

namespace headroom::broker {

class ModelVenue {
public:
    struct Order {
        std::set<std::string> names;
        std::string name;  // The ClOrdID in force.
        std::string order_id;
        std::uint64_t first_serial = 0;
        std::vector<std::uint64_t> amends;  // The serials of those that it took.
        Price price;
        Quantity total = 0;   // As it was last asked for.
        Quantity filled = 0;  // That stands.
        Quantity open = 0;
        bool is_cancelled = false;
        bool has_undoings = false;
        bool has_lost_reports = false;

        // No report may be left to show how its undone lots came about.
        [[nodiscard]] bool is_obscure() const { return has_undoings && has_lost_reports; }
    };
    struct Trade {
        std::size_t order = 0;
        std::string exec_id;
        Quantity quantity = 0;
    };

    // How it tells of a replace, beside its Replaced.
    enum class Wording : std::uint8_t {
        plain,
        cancel_first,
        cancel_first_under_new_name,
        cancel_after,
        cancel_after_under_new_name,
        repeat_refused,  // So is a repeat of each order.
    };

    explicit ModelVenue(std::mt19937_64& random)
        : copy_is_nameless(random() % 2 == 0),
          renames_on_amend(random() % 2 == 0),
          leaves_price_out(random() % 2 == 0),
          gives_times(random() % 2 == 0) {}

    // A request's `venue_data` is its serial.
    void take(const adapter::Request& request) {
        if (request.ask == adapter::Ask::order) return accept(request);
        const bool is_status = request.ask == adapter::Ask::status;
        const auto order = std::ranges::find_if(orders, [&](const Order& each) {
            return each.names.contains(is_status ? request.id : request.replaces);
        });
        if (is_status && order != orders.end()) return answer(report(*order, "I"));
        if (is_status) return answer({{35, "8"}, {11, request.id}, {150, "I"}, {39, "8"}});
        const bool is_amend = request.ask == adapter::Ask::amend;
        if (order == orders.end() || order->open == 0 || order->name != request.replaces ||
            (is_amend && request.quantity <= order->filled)) {
            return answer({{35, "9"},
                           {11, request.id},
                           {41, request.replaces},
                           {37, order == orders.end() ? "NONE" : order->order_id},
                           {434, is_amend ? "2" : "1"},
                           {39, order == orders.end() ? "8" : status_of(*order)},
                           {102, order == orders.end() ? "1" : "0"}});
        }
        const Order former = *order;
        order->names.insert(order->name = request.id);
        order->is_cancelled = !is_amend;
        order->open = is_amend ? request.quantity - order->filled : 0;
        if (is_amend) {
            order->price = request.price;
            order->total = request.quantity;
            order->amends.push_back(request.venue_data);
            if (renames_on_amend) order->order_id = next_id("V");
        }
        if (is_amend) return tell_replace(former, *order);
        tell(report(*order, "4", {{41, request.replaces}}));
    }

    void fill(std::size_t index, Quantity lots) {
        Order& order = orders[index];
        order.filled += lots;
        order.open -= lots;
        lots_traded += lots;
        trades.push_back({index, next_id("E"), lots});
        tell_trade(order, "F", trades.back().exec_id, "", lots);
    }
    // To nothing, it is a bust. Added lots come out of those that are open.
    void correct(Trade& trade, Quantity lots) {
        const Quantity before = std::exchange(trade.quantity, lots);
        orders[trade.order].filled += lots - before;
        orders[trade.order].has_undoings = true;
        Quantity& open = orders[trade.order].open;
        if (open > 0 && (puts_back || lots > before))
            open = std::max<Quantity>(0, open + before - lots);
        tell_trade(orders[trade.order], lots == 0 ? "H" : "G", next_id("E"), trade.exec_id,
                   lots == 0 ? before : lots);
    }
    // Only the drop copy has it.
    void trade_outside(Quantity lots) {
        orders.push_back({.order_id = next_id("X"), .price = price_near(100), .open = lots});
        fill(orders.size() - 1, lots);
    }

    void lose_session() {
        for (const fix::Incoming& lost : std::exchange(session, {})) {
            for (Order& order : orders)
                order.has_lost_reports |= order.names.contains(lost.field(11));
        }
    }

    [[nodiscard]] Quantity position() const {
        Quantity sum = 0;
        for (const Order& order : orders) sum += order.filled;
        return sum;
    }

    const bool copy_is_nameless;
    const bool renames_on_amend;
    const bool leaves_price_out;  // Of trades.
    bool gives_times;
    Wording wording = Wording::plain;
    bool puts_back = false;  // Undone lots are open again.
    std::string currency;    // Of trades.
    std::int64_t time_s = 1'800'000'000;
    Quantity lots_traded = 0;  // No bust takes them back.
    std::vector<Order> orders;
    std::vector<Trade> trades;
    std::vector<fix::Incoming> tape;  // Each trade, bust and correction, as on the drop copy.
    std::deque<fix::Incoming> session;
    std::deque<fix::Incoming> copy;

private:
    using Fields = std::vector<fix::Field>;

    std::string next_id(const char* letter) { return letter + std::to_string(++last_id_); }

    static const char* status_of(const Order& order) {
        if (order.open > 0) return order.filled > 0 ? "1" : "0";
        return order.is_cancelled ? "4" : "2";
    }

    void accept(const adapter::Request& request) {
        orders.push_back({.names = {request.id},
                          .name = request.id,
                          .order_id = next_id("V"),
                          .first_serial = request.venue_data,
                          .price = request.price,
                          .total = request.quantity,
                          .open = request.quantity});
        tell(report(orders.back(), "0"));
        if (wording == Wording::repeat_refused) answer(report(orders.back(), "8"));
    }

    void tell_replace(Order former, const Order& order) {
        former.open = 0;
        former.is_cancelled = true;
        const Fields new_name{{11, order.name}, {41, former.name}};
        if (wording == Wording::cancel_first) tell(report(former, "4"));
        if (wording == Wording::cancel_first_under_new_name) tell(report(former, "4", new_name));
        tell(report(order, "5", new_name));
        if (wording == Wording::cancel_after) tell(report(former, "4"));
        if (wording == Wording::cancel_after_under_new_name) tell(report(former, "4", new_name));
        if (wording == Wording::repeat_refused)
            answer({{35, "9"}, {11, order.name}, {434, "2"}, {39, status_of(order)}, {102, "2"}});
    }

    // Of a tag's values the first counts.
    Fields report(const Order& order, const char* type, Fields fields = {}) {
        fields.insert(fields.end(), {{35, "8"},
                                     {11, order.name},
                                     {37, order.order_id},
                                     {17, next_id("S")},
                                     {150, type},
                                     {39, status_of(order)},
                                     {1, "A"},
                                     {55, "S"},
                                     {54, "1"},
                                     {44, client::decimal_of(order.price)},
                                     {38, std::to_string(order.total)},
                                     {14, std::to_string(order.filled)},
                                     {151, std::to_string(order.open)}});
        if (gives_times) fields.push_back({60, fix::timestamp_of(time_s * 1'000'000)});
        return fields;
    }

    void tell_trade(const Order& order, const char* type, const std::string& exec_id,
                    const std::string& undoes, Quantity lots) {
        Fields fields{
            {17, exec_id}, {19, undoes}, {32, std::to_string(lots)}, {31, "90"}, {15, currency}};
        if (leaves_price_out) fields.push_back({44, ""});
        tell(report(order, type, std::move(fields)), !order.names.empty());
        tape.push_back(copy.back());
    }

    void answer(Fields fields) { session.push_back({std::move(fields)}); }
    void tell(Fields fields, bool is_ours = true) {
        if (is_ours) answer(fields);
        if (copy_is_nameless) fields.insert(fields.begin(), {{11, ""}, {41, ""}});
        copy.push_back({std::move(fields)});
    }

    int last_id_ = 0;
};

}  // namespace headroom::broker
