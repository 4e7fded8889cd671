// One FIX client's orders: takes its requests to the switchboard, and the switchboard's events
// back.
//
// An order is checked and answered at once, but leaves for its exchange only once its ticket is
// saved. So whoever takes the session over, every ClOrdID is either unknown and never left, or has
// an id whose outcome the cluster's records give.
#pragma once

#include <variant>

#include "fix/departures.h"
#include "fix/orphans.h"
#include "fix/past.h"

namespace headroom::fix {

class Blotter final : private Listener {
public:
    // `publish` is called after each answer.
    Blotter(frontend::Switchboard& switchboard, frontend::Permit& permit, Store& store,
            Lifecycle::Send send, std::function<void()> publish);
    ~Blotter() override;
    Blotter(const Blotter&) = delete;
    Blotter& operator=(const Blotter&) = delete;

    // False if the type is not supported.
    bool on_request(const Incoming& message);
    void on_logon(const Incoming& logon) { past_.on_logon(logon); }
    // Reports a little of what is due, and lets the saved orders leave. False if nothing was due.
    bool on_turn();
    void on_tick(bool logged_on, std::int64_t wall_us);
    void on_disconnect();
    // Whether the gateway's present incarnation has had any of its orders.
    [[nodiscard]] bool has_joined() const { return has_joined_; }

private:
    struct Event {
        std::uint64_t serial = 0;
        std::uint64_t ticket = 0;
        std::optional<Report> report;  // Empty for the approval itself.
    };

    // A ticket from an earlier release has only its symbol.
    using Listing = std::variant<InstrumentId, std::string>;
    // With the account and the side, by which a mass cancel chooses too.
    using Group = std::tuple<Listing, std::string, std::string>;

    // For a request that is turned away unchecked. It does nothing unless that is an order or
    // amend.
    void record_denial(const Incoming& message, Reason reason, const std::string& why);
    void turn_away(const Incoming& message, Reason reason, const std::string& why);
    void on_new_order(const Incoming& message);
    void on_change(const Incoming& message, Change change);
    void on_status_request(const Incoming& message);
    void on_mass_cancel(const Incoming& message);
    Result<std::size_t> cancel_all(const Incoming& message);
    Result<std::string> find_symbol(const Incoming& message, const std::string& root,
                                    const std::vector<Field>& naming);
    Result<> check_instrument(const Ticket& ticket, const Incoming& message);
    [[nodiscard]] bool answer_if_seen(const Incoming& message, std::optional<Change> change);
    Result<> check_change(const Ticket& ticket, const Incoming& message);
    Result<Instruction> instruction_in(const Incoming& message);
    Reason send_cancel(const Ticket& ticket, const Labels& labels);
    void cancel_expired(std::int64_t wall_us);
    Result<> request_cancel(Ticket& ticket, const Incoming& message);
    Result<> request_replace(Ticket& ticket, const Incoming& message);
    Reason if_leased(Reason unknown_name);
    bool join();
    void leave();
    void check(Ticket& ticket, Instruction instruction);
    void pass_on(const Event& event);
    void apply(const Event& event);
    static Group group_of(const Ticket& ticket);
    [[nodiscard]] std::vector<std::uint64_t> open_tickets(
        const Incoming& mass_cancel, const std::optional<Listing>& listing) const;
    bool names_renamed(const Ticket& ticket, const Incoming& message);
    void add_to_group(const Ticket& ticket);
    void retire_if_closed(const Ticket& ticket);

    void on_answer(const Order& order, const Answer& answer) override;
    void on_acknowledged(std::uint64_t serial) override;
    void on_report(const Report& report) override;
    void on_restart(Incarnation incarnation) override;

    frontend::Switchboard& switchboard_;
    frontend::Permit& permit_;
    Store& store_;
    Lifecycle lifecycle_;
    Orphans orphans_;
    Past past_{store_};
    Departures departures_{switchboard_.backend(), store_.log()};
    std::function<void()> publish_;
    std::optional<Connection> connection_;
    bool has_joined_ = false;
    std::uint64_t sequence_ = 0;
    std::uint64_t serial_saved_ = 0;
    std::map<std::uint64_t, std::uint64_t> unanswered_;  // Tickets by sequence.
    std::set<std::uint64_t> wanting_room_;         // Those of the sequences that have tag 20003.
    std::map<std::uint64_t, std::uint64_t> live_;  // Tickets by serial.
    // Nothing that presumes an approval is passed on before the approval is saved. By ticket, so
    // that one order never waits for another.
    std::map<std::uint64_t, std::vector<Event>> held_;
    std::deque<Event> due_;
    // Open tickets, so that a mass cancel takes no longer for the orders that it spares.
    std::map<Group, std::set<std::uint64_t>> groups_;
    std::multimap<std::int64_t, std::uint64_t> expiries_;  // Tickets by ExpireTime.
};

}  // namespace headroom::fix
