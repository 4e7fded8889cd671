// A FIX venue behind an adapter, on simulated time. It outlives the adapter, and keeps the truth.
//
// It may take seconds to acknowledge an order, and leaves that out of its list meanwhile. It may
// skip the reports that a lost adapter had yet to save, in place of sending them again.
#pragma once

#include <deque>
#include <set>

#include "fix_codec/codec.h"
#include "headroom/adapter.h"
#include "history/history.h"
#include "protocol/moves.h"
#include "venue/observer.h"
#include "world/world.h"

namespace headroom::sim {

class RealVenue {
public:
    // Some orders have one or both, by their quantity. See Terminal::give_instructions().
    static constexpr int listed_tag = 110;
    static constexpr int unlisted_tag = 7928;
    // What it says of each fill.
    static std::string fields_of_fill(Quantity lots);

    struct Habits {
        Duration line_delay = 100us;
        double slow_chance = 0;  // For each order.
        Duration slow_max{};
        bool resends = true;
    };
    struct Message {
        Duration arrives{};
        fix::Incoming fix;
    };
    // How far a session has read each.
    struct Places {
        std::size_t reports = 0;
        std::size_t copies = 0;
    };

    RealVenue(World& world, std::uint32_t index, Random random);

    // The session. A Logon ends any earlier one, and is answered with the next number wanted.
    std::uint64_t log_on(Places& places);
    void send(adapter::Request request);
    [[nodiscard]] const std::deque<Message>& reports() const { return reports_; }
    [[nodiscard]] const std::deque<Message>& copies() const { return copies_; }

    // The venue knows no tokens, so each request is given a `venue_data` that stands for its own.
    void mark(Incarnation login, OrderRequest& request);
    // For all that the adapter lets out to the cluster.
    void on_reports(const ReportBatch& batch);
    // Their orders may then be named in one drop copy, and listed in another.
    void on_switch(const SwitchAccounts& message) {
        for (const Placed& row : message.rows) moved_.insert(row.account);
    }
    void on_drops(const DropBatch& batch, const Topology& topology);

    [[nodiscard]] const Habits& habits() const { return habits_; }
    [[nodiscard]] bool has_pending() const { return pending_ != 0; }
    // Empty unless an order has been sent twice, or its login closed without it.
    [[nodiscard]] const std::string& problem() const { return problem_; }
    void record(history::Recorder& recorder) const;

private:
    struct Marked {
        Incarnation login{};
        OrderRequest request;
        bool has_arrived = false;
        bool is_named = false;  // To a ledger.
        bool is_turned_down = false;
    };
    struct Order {
        std::string id;  // The one in force.
        adapter::Request terms;
        std::size_t first = 0;  // Its mark, before any amend.
        Quantity filled = 0;
        char status = 'A';
        std::uint32_t script = 0;                // It counts those begun.
        std::vector<adapter::Request> deferred;  // Until it is acknowledged.

        [[nodiscard]] bool is_open() const { return status == '0' || status == '1'; }
    };
    struct Happening {
        Duration time{};
        std::size_t first = 0;
        venue::Event event;
    };

    void receive(const adapter::Request& request);
    void acknowledge(std::size_t number);
    void change(std::size_t number, const adapter::Request& request);
    void play_script(std::size_t number);
    void fill(std::size_t number, Quantity lots);
    void end(std::size_t number, char status, const std::string& id);
    void say(std::size_t number, char type, const std::string& id,
             std::vector<fix::Field> more = {}, const adapter::Request* leg = nullptr);
    void fill_legs(std::size_t number, Quantity spreads);
    // For the order, or for each of its legs.
    void note(const Order& order, venue::EventKind kind, Quantity lots);
    void post(std::deque<Message>& line, std::vector<fix::Field> fields);
    void note(std::size_t mark, venue::EventKind kind, Quantity lots, std::size_t first);
    void on_closed(Incarnation login, std::uint32_t shard, const Topology& topology);

    World& world_;
    std::uint32_t index_;
    Random random_;
    Habits habits_;
    std::uint64_t session_ = 0;
    std::uint64_t next_wanted_ = 1;
    std::deque<Marked> marks_{1};  // By `venue_data`.
    std::map<std::pair<Incarnation, std::uint64_t>, std::size_t> marks_by_token_;
    std::deque<Order> orders_;                    // By OrderID.
    std::map<std::string, std::size_t> numbers_;  // By each ClOrdID.
    std::size_t pending_ = 0;
    std::deque<Message> reports_;
    std::deque<Message> copies_;
    std::vector<Happening> happenings_;  // A fill's place is its ExecID.
    std::map<std::size_t, std::map<std::uint64_t, DropEvent>>
        parts_;  // By that, and the fill's id.
    std::set<AccountId> moved_;
    std::string problem_;
};

}  // namespace headroom::sim
