// Moves a ticket from one state to the next, stores it, and tells the client. The same steps serve
// live events and what is learned from the records after a restart.
//
// An answer is sent at once, as a successor that lacks it can still say what is true: that its
// order never left, or what the records have of it. So is New, which a successor repeats under the
// same ExecID. All else about a ticket is owed until it is saved.
#pragma once

#include <functional>
#include <span>

#include "fix/messages.h"
#include "fix/pulse.h"
#include "fix/store.h"
#include "lookup/question.h"

namespace headroom::fix {

// A venue may yet fill one that was approved, though it has been called rejected.
inline bool was_denied(const StoredTicket& ticket) {
    return ticket.status == Status::rejected && ticket.legs.front().token == Token{};
}

class Lifecycle {
public:
    using Send = std::function<void(const Letter&)>;

    // Under a stricter answer setting an approval must outlive its machine, so answers are owed
    // too.
    Lifecycle(Store& store, const Pulse& pulse, Send send, bool holds_answers, bool is_shadow);

    // For a message that is about no ticket.
    void send(const Outgoing& message);
    void report_unknown(const Incoming& status_request);
    void owe(Ticket& ticket, const Outgoing& message);
    void owe_report(Ticket& ticket, ExecType type, const Particulars& particulars = {});

    // The answer to the ticket's last leg. A denial's text ends with `figures`.
    void answer(Ticket& ticket, const Answer& answer, const std::string& figures = {});
    // The answer to a new order that gets no check.
    void deny(Ticket& ticket, Reason reason, std::string text);
    void deny_as_stale(Ticket& ticket, const std::string& why);
    // The end of one that has had its answer.
    void reject(Ticket& ticket, Reason reason, std::string text) {
        reject(ticket, ord_rej_reason(reason), std::move(text), News::change);
    }
    void accept(Ticket& ticket);         // Its approval is saved, and so is its ticket since.
    void accept_orphan(Ticket& ticket);  // The records have its approval.
    void begin_cancel(Ticket& ticket, const Labels& labels);
    void refuse_cancel(Ticket& ticket, Objection objection, std::string text);
    void apply(Ticket& ticket, const Report& report, std::string_view venue_fields = {});
    // Adds the replacements that took effect but that the store has lost.
    void recall_replacements(Ticket& ticket, const lookup::Reply& first_leg);
    // Brings a ticket of a reclaimed incarnation up to date, given the reply for each leg.
    void reconcile(Ticket& ticket, std::span<const lookup::Reply> legs);
    // Only the trades among that, which may be all so far of an incarnation that lives.
    bool apply_missed(Ticket& ticket, std::span<const lookup::Reply> legs);

private:
    enum class News : std::uint8_t { answer, change };

    // Each is good until the next.
    Letter letter_of(const Outgoing& message);
    Letter report_of(Ticket& ticket, ExecType type, Particulars particulars);
    void tell(Ticket& ticket, const Letter& letter, News news);
    void warn_of_denial(char request_type, std::string_view name, std::string_view text, News news);
    void announce(Ticket& ticket, ExecType type, const Particulars& particulars = {},
                  News news = News::change);
    void reject(Ticket& ticket, int reject_reason, std::string text, News news);
    void fill(Ticket& ticket, Quantity quantity, Price price, std::string_view venue_fields);
    void undo(Ticket& ticket, const Report& report);
    void correct(Ticket& ticket, const Report& report, std::string_view venue_fields);
    // Announces the last of its executions, under a new ExecID.
    void announce_trade(Ticket& ticket, ExecType type, std::string_view venue_fields = {});
    // Null for any that is lost. The head is last.
    std::vector<Ticket*> legs_of(Ticket& head);
    // Tells of the whole spreads that a leg's trade has completed, undone or changed.
    void announce_spreads(const Ticket& leg, ExecType type);
    void announce_whole(Ticket& head, ExecType type, const Particulars& particulars);
    [[nodiscard]] bool awaits_other_legs(Ticket& ticket);
    void cancel(Ticket& ticket, CancelCause cause = CancelCause::unrecorded);
    void replace(Ticket& ticket);
    void refuse_lost_replace(Ticket& ticket, std::span<const lookup::Reply> legs);
    void refuse_replace(Ticket& ticket, Objection objection, std::string text,
                        News news = News::change);

    Store& store_;
    const Pulse& pulse_;
    Send send_;
    Body body_;
    bool holds_answers_;
    const char* before_denials_;  // A shadow cluster says "would block".
};

}  // namespace headroom::fix
