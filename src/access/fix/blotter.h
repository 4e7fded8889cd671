// One FIX client's orders: takes its requests to the switchboard, and the switchboard's events
// back.
//
// An order is checked and answered at once, but leaves for its exchange only once its ClOrdID is
// saved: in its ticket, or ahead of that. So whoever takes the session over, every ClOrdID is
// either unknown and never left, or has an id whose outcome the cluster's records give.
#pragma once

#include <set>

#include "fix/departures.h"
#include "fix/multileg.h"
#include "fix/open_tickets.h"
#include "fix/orphans.h"
#include "fix/past.h"
#include "fix/recovery.h"

namespace headroom::fix {

class Blotter final : private Listener {
public:
    Blotter(frontend::Switchboard& switchboard, frontend::Permit& permit, Store& store,
            const Pulse& pulse, Lifecycle::Send send, Notebook& notebook,
            journal::JournalId session);
    ~Blotter() override;
    Blotter(const Blotter&) = delete;
    Blotter& operator=(const Blotter&) = delete;

    void set_questions_max(std::size_t count) {
        orphans_.set_questions_max(count);
        recovery_.set_questions_max(count);
    }
    // False while it may be about an order in annals that are still being read.
    [[nodiscard]] bool can_take(const Incoming& message) const;
    // False if the type is not supported.
    bool on_request(const Incoming& message, std::int64_t wall_us);
    void on_logon(const Incoming& logon) { past_.on_logon(logon); }
    // Reports a little of what is due, and lets the saved orders leave. False if nothing was due.
    bool on_turn();
    void on_tick(bool logged_on, std::int64_t wall_us);
    void on_disconnect();
    // Whether the gateway's present incarnation has had any of its orders.
    [[nodiscard]] bool has_joined() const { return has_joined_; }
    [[nodiscard]] bool has_orders_to_expire() const {
        return !expiries_.empty() || !expiring_.empty() || store_.doubted().any();
    }

private:
    struct Event {
        std::uint64_t serial = 0;
        Ticket* ticket = nullptr;  // Unless it has another number by now.
        std::uint64_t number = 0;
        std::optional<Report> report;  // Empty for the approval itself.
        std::uint64_t awaited_serial = 0;
        SessionLog::Position needs = 0;
        std::string venue_fields;
    };

    // For a request that is turned away unchecked. It does nothing unless that is an order or
    // amend.
    void record_denial(const Incoming& message, Reason reason, const std::string& why);
    void turn_away(const Incoming& message, Reason reason, const std::string& why);
    void follow_recovered(Ticket& ticket);
    [[nodiscard]] bool answer_if_doubted(const Incoming& message);
    void reject_unsaved(Notebook::Note note);
    void spend_name(Ticket& ticket, const std::string& name);
    void on_new_order(const Incoming& message);
    [[nodiscard]] bool deny_if_old(Ticket& ticket, const Incoming& message);

    // These are in blotter_spreads.cpp.
    struct ReadLeg;
    void on_new_spread(const Incoming& message);
    // With its reason, if that is not Reason::invalid_order.
    Result<> read_legs(const Incoming& message, std::vector<ReadLeg>& legs, Reason& reason);
    Result<> weigh_legs(std::vector<ReadLeg>& legs, bool is_reversed);
    Ticket& head_of(Ticket& ticket);
    void note_departure(const Ticket& ticket);

    void on_change(const Incoming& message, Change change);
    void on_status_request(const Incoming& message);
    void on_mass_cancel(const Incoming& message);
    Result<std::size_t> cancel_all(const Incoming& message);
    Result<std::string> find_symbol(const Incoming& message, const std::string& root,
                                    const std::vector<Field>& naming);
    Result<> check_instrument(const Ticket& ticket, const Incoming& message);
    [[nodiscard]] bool answer_if_seen(const Incoming& message, std::optional<Change> change);
    Result<> check_change(const Ticket& ticket, const Incoming& message);
    Result<> read(const Incoming& message, Instruction& instruction);
    Reason send_cancel(const Ticket& ticket, const Labels& labels);
    void cancel_expired(std::int64_t wall_us);
    Result<> request_cancel(Ticket& ticket, const Incoming& message);
    Result<> request_replace(Ticket& ticket, const Incoming& message);
    Reason if_leased(Reason unknown_name);
    bool join();
    void leave();
    // True if the order may leave ahead of its ticket.
    bool take_sequence(const std::optional<Stretch::Place>& place);
    void check(Ticket& ticket, Instruction& instruction,
               const std::optional<Stretch::Place>& place = {});
    void pass_on(Ticket& ticket, std::uint64_t serial, const std::optional<Report>& report);
    void apply(const Event& event, const Report& report);
    bool names_renamed(const Ticket& ticket, const Incoming& message);
    void retire(std::uint64_t serial);
    void retire_if_closed(const Ticket& ticket);

    void on_answer(const Order& order, const Answer& answer) override;
    void on_acknowledged(std::uint64_t serial) override;
    void on_report(const Report& report) override;
    void on_restart(Incarnation incarnation) override;

    frontend::Switchboard& switchboard_;
    frontend::Permit& permit_;
    Store& store_;
    const Pulse& pulse_;
    Lifecycle lifecycle_;
    Orphans orphans_;
    Recovery recovery_;
    Past past_{store_};
    Departures departures_;
    std::optional<Connection> connection_;
    bool has_joined_ = false;
    std::int64_t request_wall_us_ = 0;
    std::uint64_t sequence_ = 0;
    std::uint64_t serial_saved_ = 0;
    Ticket* checking_ = nullptr;  // Its answer has not come yet, but mostly does at once.
    std::map<std::uint64_t, std::uint64_t> unanswered_;  // Other such tickets, by sequence.
    std::set<std::uint64_t> wanting_room_;               // The sequences that have tag 20003.
    SplitMap<std::pair<Ticket*, std::uint64_t>> live_;   // Tickets by serial.
    std::size_t live_count_ = 0;
    // Nothing that presumes an approval is passed on before the approval is saved. One order never
    // waits for another.
    std::vector<Event> held_;
    std::deque<Event> due_;
    // Approvals that were due, until their orders have arrived. A report of one doesn't wait for
    // that.
    std::deque<Event> arriving_;
    // The first parts of corrections, by ticket. A ticket is never left with half of one.
    std::map<std::uint64_t, std::vector<Report>> corrections_;
    OpenTickets open_;
    std::set<std::pair<std::int64_t, std::uint64_t>> expiries_;  // Tickets by ExpireTime.
    // Those whose cancel has been sent, until they are seen to end.
    std::deque<std::uint64_t> expiring_;
};

}  // namespace headroom::fix
