// Moves a ticket from one state to the next, stores it, and tells the client. The same steps serve
// live events and what is learned from the records after a restart.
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

    Lifecycle(Store& store, Send send);

    // Gives an execution report its ExecID, unless it ends with one.
    void send(Outgoing message);

    // The answer to the ticket's last leg. A denial's text ends with `figures`.
    void answer(Ticket& ticket, const Answer& answer, const std::string& figures = {});
    void reject(Ticket& ticket, Reason reason, std::string text);
    void accept(Ticket& ticket);  // Its approval is saved.
    void begin_cancel(Ticket& ticket, const std::string& name);
    void refuse_cancel(Ticket& ticket, Objection objection, std::string text);
    void apply(Ticket& ticket, const Report& report);
    // Adds the replacements that took effect but that the store has lost.
    void recall_replacements(Ticket& ticket, const lookup::Reply& first_leg);
    // Brings a ticket of a reclaimed incarnation up to date, given the outcome of each leg.
    void reconcile(Ticket& ticket, std::span<const Outcome> outcomes);

private:
    void announce(Ticket& ticket, ExecType type, std::vector<Field> extra = {});
    void fill(Ticket& ticket, Quantity quantity, Price price);
    void undo(Ticket& ticket, const Report& report);
    void correct(Ticket& ticket, const Report& report);
    // Announces the last of its executions, under a new ExecID.
    void announce_trade(Ticket& ticket, ExecType type);
    void cancel(Ticket& ticket, CancelCause cause = CancelCause::unrecorded);
    void replace(Ticket& ticket);
    void refuse_lost_replace(Ticket& ticket, std::span<const Outcome> outcomes);
    void refuse_replace(Ticket& ticket, Objection objection, std::string text);

    Store& store_;
    Send send_;
};

}  // namespace headroom::fix
