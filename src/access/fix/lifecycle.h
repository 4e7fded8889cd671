// Moves a ticket from one state to the next, stores it, and tells the client. The same steps serve
// live events and what is learned from the records after a restart.
//
// An answer is sent at once, as a successor that lacks it can still say what is true: that its
// order never left. All else about a ticket is owed until it is saved.
#pragma once

#include <functional>
#include <span>

#include "fix/messages.h"
#include "fix/store.h"
#include "lookup/question.h"

namespace headroom::fix {

class Lifecycle {
public:
    using Send = std::function<void(const Outgoing&)>;

    // Under a stricter answer setting an approval must outlive its machine, so answers are owed
    // too.
    Lifecycle(Store& store, Send send, bool holds_answers);

    // These two give an execution report its ExecID, unless it ends with one. The first is for a
    // message that is about no ticket.
    void send(Outgoing message);
    void owe(const Ticket& ticket, Outgoing message);

    // The answer to the ticket's last leg. A denial's text ends with `figures`.
    void answer(Ticket& ticket, const Answer& answer, const std::string& figures = {});
    // The answer to a new order that gets no check.
    void deny(Ticket& ticket, Reason reason, std::string text);
    void accept(Ticket& ticket);  // Its approval is saved.
    void begin_cancel(Ticket& ticket, const std::string& name);
    void refuse_cancel(Ticket& ticket, Objection objection, std::string text);
    void apply(Ticket& ticket, const Report& report);
    // Adds the replacements that took effect but that the store has lost.
    void recall_replacements(Ticket& ticket, const lookup::Reply& first_leg);
    // Brings a ticket of a reclaimed incarnation up to date, given the reply for each leg.
    void reconcile(Ticket& ticket, std::span<const lookup::Reply> legs);

private:
    enum class News : std::uint8_t { answer, change };

    Outgoing with_exec_id(Outgoing message);
    void tell(const Ticket& ticket, Outgoing message, News news);
    void announce(Ticket& ticket, ExecType type, std::vector<Field> extra = {},
                  News news = News::change);
    void reject(Ticket& ticket, Reason reason, std::string text, News news = News::change);
    bool apply_missed(Ticket& ticket, std::span<const lookup::Reply> legs);
    void fill(Ticket& ticket, Quantity quantity, Price price);
    void undo(Ticket& ticket, const Report& report);
    void correct(Ticket& ticket, const Report& report);
    // Announces the last of its executions, under a new ExecID.
    void announce_trade(Ticket& ticket, ExecType type);
    void cancel(Ticket& ticket, CancelCause cause = CancelCause::unrecorded);
    void replace(Ticket& ticket);
    void refuse_lost_replace(Ticket& ticket, std::span<const lookup::Reply> legs);
    void refuse_replace(Ticket& ticket, Objection objection, std::string text,
                        News news = News::change);

    Store& store_;
    Send send_;
    bool holds_answers_;
};

}  // namespace headroom::fix
