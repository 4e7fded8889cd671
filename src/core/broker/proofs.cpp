#include "broker/proofs.h"

#include "broker/ticket_words.h"

namespace headroom::broker {

void Proofs::on_load() {
    for (const Ticket& ticket : tickets_.all()) {
        if (ticket.is_open() && ticket.terms.handling.outlives_the_day())
            want(tickets_.at(ticket.number));
    }
}

void Proofs::want(Ticket& ticket) {
    ticket.proof = Proof::unasked;
    unasked_.insert(ticket.number);
}

void Proofs::ask() {
    for (int count = 0; count < questions_per_tick_max && !unasked_.empty(); ++count) {
        Ticket* ticket = tickets_.find(unasked_.extract(unasked_.begin()).value());
        if (ticket == nullptr || !ticket->is_open()) continue;
        ticket->proof = Proof::asked;
        if (ticket->is_own) continue;
        const Terms& terms = ticket->terms;
        outlet_.send(request_for(reference_, adapter::Ask::status, *ticket, terms, terms.version),
                     never_expires);
    }
}

void Proofs::on_count(Ticket& ticket, Quantity filled) {
    if (ticket.proof == Proof::asked && filled == ticket.booked()) ticket.proof = Proof::given;
}

// The counts may agree now.
void Proofs::on_fill(Ticket& ticket) {
    if (ticket.proof == Proof::asked) want(ticket);
}

void Proofs::on_restored(const Ticket& ticket) {
    if (ticket.proof == Proof::unasked) unasked_.insert(ticket.number);
}

}  // namespace headroom::broker
