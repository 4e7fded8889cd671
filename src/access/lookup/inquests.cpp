#include "lookup/inquests.h"

namespace headroom::lookup {
namespace {

constexpr std::size_t queued_max = 1 << 14;  // For one client.
// Each turn reads a shard's journal afresh.
constexpr Duration turn_every = 50ms;
constexpr Duration turn_min = 2s;
constexpr Duration unanswered_turn_min = 60s;

}  // namespace

Reply Inquests::ask(Instant now, const Question& question) {
    const Incarnation incarnation = question.id.connection.incarnation;
    if (!open_.contains(incarnation)) {
        if (question.changes_from || keepers_of(incarnation) < settings_.topology.copies) return {};
        if (!open(now, incarnation, question.asker)) {
            Queue& queue = queues_[question.asker];
            if (queue.order.size() < queued_max || queue.asked_at.contains(incarnation)) {
                if (queue.asked_at.insert_or_assign(incarnation, now).second)
                    queue.order.push_back(incarnation);
            }
            return {};
        }
    }
    Open& open = open_.at(incarnation);
    open.asked_at = now;
    if (question.changes_from) return open.inquest.changes_from(*question.changes_from);
    Reply reply = open.inquest.ask(question, exchange_of);
    open.has_answered = open.has_answered || reply.outcome.fate != Fate::unknown;
    return reply;
}

bool Inquests::open(Instant now, Incarnation incarnation, Asker asker) {
    if (!shares_.take(asker)) return false;
    const auto open_reader = [this](journal::JournalId journal, journal::Index first,
                                    journal::Sieve sieve) {
        return journal::make_reader(host_, settings_, journal, first, std::move(sieve));
    };
    open_.emplace(incarnation, Open{Inquest(settings_, incarnation, open_reader), asker, now, now});
    return true;
}

Inquests::OpenOnes::iterator Inquests::close(OpenOnes::iterator place) {
    shares_.give_back(place->second.opener);
    return open_.erase(place);
}

// The oldest that has had its turn gives way: one of the client's own, if it has any.
void Inquests::make_room_for(Instant now, Asker asker) {
    const bool has_own = shares_.held_by(asker) != 0;
    auto oldest = open_.end();
    for (auto at = open_.begin(); at != open_.end(); ++at) {
        const Open& each = at->second;
        if ((has_own && each.opener != asker) ||
            now - each.opened_at < (each.has_answered ? turn_min : unanswered_turn_min)) {
            continue;
        }
        if (oldest == open_.end() || each.opened_at < oldest->second.opened_at) oldest = at;
    }
    if (oldest != open_.end()) close(oldest);
}

void Inquests::take_turn(Instant now, Asker asker, Queue& queue) {
    for (; !queue.order.empty() && now >= queue.next_turn; queue.order.pop_front()) {
        const Incarnation first = queue.order.front();
        if (!open_.contains(first) && now - queue.asked_at.at(first) < kept_for) {
            queue.next_turn = now + turn_every;
            if (!shares_.has_room_for(asker)) make_room_for(now, asker);
            if (!open(now, first, asker)) return;
        }
        queue.asked_at.erase(first);
    }
}

void Inquests::on_message(Instant now, NodeId from, Frame frame) {
    for (auto& [incarnation, open] : open_) {
        if (open.inquest.on_message(now, from, frame)) return;
    }
}

bool Inquests::on_tick(Instant now) {
    static_assert(open_max <= Inquest::entries_per_tick_max, "each must get to read something");
    for (auto& [asker, queue] : queues_) take_turn(now, asker, queue);
    bool busy = false;
    for (auto at = open_.begin(); at != open_.end();) {
        Open& open = at->second;
        const auto read =
            open.inquest.on_tick(now, Inquest::entries_per_tick_max / shares_.held_by(open.opener));
        if (!read) host_.log(Severity::alert, "can't look up an order: " + read.error());
        busy = busy || read.value_or(0) > 0;
        const bool keep = read && now - open.asked_at < kept_for;
        at = keep ? std::next(at) : close(at);
    }
    return busy;
}

}  // namespace headroom::lookup
