// The test venue's orders and trades. QuickFIX's headers need C++14.
#pragma once

#include <quickfix/Application.h>
#include <quickfix/Session.h>

#include <chrono>
#include <map>
#include <vector>

namespace test_venue {

using Clock = std::chrono::steady_clock;
using Fields = std::map<int, std::string>;

class Book final : public FIX::NullApplication {
public:
    Book(FIX::SessionID orders, FIX::SessionID drop_copy)
        : orders_session_(std::move(orders)), drop_session_(std::move(drop_copy)) {}

    void fromApp(const FIX::Message& message, const FIX::SessionID& session) noexcept override;
    void toAdmin(FIX::Message& message, const FIX::SessionID& session) override;
    void play_scripts();

    void fill_open(long quantity);
    void cancel_open();
    void rest(Fields order, long quantity);
    void trade_outside(const Fields& order, long quantity);
    // Of the latest trade that stands. With a quantity, it is corrected to that.
    bool undo(long quantity);

    std::string positions() const;
    long open_orders() const;
    long playing() const;  // The open orders whose scripts have steps left.

    long requests = 0;
    long orders = 0;
    long reports = 0;
    long faults = 0;           // Rejects by its session layer, and ClOrdIDs that were used twice.
    bool holds = false;        // It answers no cancel or amend, until release_held().
    bool lists_orders = true;  // Otherwise it rejects an OrderMassStatusRequest.
    bool lists = false;        // It answers a TradeCaptureReportRequest, with all of its trades.
    std::string last_order;
    std::vector<Fields> held;
    void release_held();

private:
    struct Order {
        Fields fields;
        long quantity = 0;
        long filled = 0;
        char end = 0;  // Its OrdStatus, once it has ended.
        long to_fill = 0;
        int steps_left = 0;
        Clock::duration step{};
        Clock::time_point due;
        std::map<std::size_t, long> legs;  // The ratios of a spread's, by their places.
    };
    struct Trade {
        std::size_t order = 0;
        std::string id;
        long quantity = 0;
    };

    void on_order(Fields fields);
    void on_spread(const Fields& fields, const FIX::Message& message);
    void on_change(Fields fields);
    void list_open();
    void list_trades(const std::string& request);
    void on_status(const Fields& fields);
    void start_script(Order& order);
    void fill(std::size_t place, long quantity);
    void end(Order& order, char status, Fields more = {});
    std::string report(const Order& order, char type, Fields more = {});

    FIX::SessionID orders_session_;
    FIX::SessionID drop_session_;
    std::vector<Order> book_;
    std::map<std::string, std::size_t> places_;  // By every ClOrdID that has been in force.
    std::set<std::string> used_;
    std::vector<Trade> trades_;
};

}  // namespace test_venue
