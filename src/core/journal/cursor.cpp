#include "journal/cursor.h"

#include <utility>

#include "base/invariant.h"
#include "journal/holes.h"

namespace headroom::journal {

namespace {
constexpr std::size_t read_ahead_bytes = 2 << 20;
constexpr Duration poll_interval = 10ms;
constexpr Duration hurried_poll_interval = 1ms;
constexpr Duration reply_timeout_min = 60ms;
constexpr Duration reply_timeout_max = 4s;
constexpr Duration shun_for = 1s;
}  // namespace

Cursor::Cursor(Host& host, const Topology& topology, JournalId journal, Index first,
               Archives archives)
    : host_(host),
      journal_(journal),
      placement_(topology, journal),
      client_(host.random()),
      recaller_(host, client_, journal, archives.archivers, std::move(archives.sieve)),
      on_loss_(archives.on_loss),
      wanted_(std::max<Index>(first, 1)),
      copy_(client_ % topology.copies),
      reply_timeout_(reply_timeout_min) {
    INVARIANT(placement_.valid());
}

void Cursor::accept(Lineage lineage) {
    accepted_ = std::move(lineage);
    if (!waiting_) ask_at_ = {};
}

void Cursor::hurry() {
    if (!waiting_) ask_at_ = std::min(ask_at_, asked_at_ + hurried_poll_interval);
}

void Cursor::prefer(std::size_t copy) {
    copy_ = copy;
    waiting_ = false;
    ask_at_ = {};
}

bool Cursor::on_message(Instant now, NodeId from, Frame frame) {
    const auto recalled = [&](Recalled& reply) { on_recalled(now, from, reply); };
    if (dispatch_reply<Recalled>(host_, client_, frame, recalled)) return true;
    return dispatch_reply<Fetched>(host_, client_, frame, [&](Fetched& reply) {
        const auto copy = placement_.copy_on(from);
        if (!copy || !reply.state.valid()) return host_.reject_frame();
        on_fetched(now, *copy, reply);
    });
}

void Cursor::on_recalled(Instant now, NodeId from, Recalled& reply) {
    if (recaller_.on_reply(now, from, wanted_, reply)) {
        sifted_ = sifted_ || reply.first > wanted_;
        wanted_ = std::max(wanted_, reply.first);
        for (Buffer& entry : reply.entries) {
            if (!may_recall(wanted_)) break;
            push(reply.epoch, std::move(entry));
        }
    }
    on_tick(now);
}

// An archive may go on with entries that the keepers have lost, and will replace.
bool Cursor::may_recall(Index index) const {
    return on_loss_ == OnLoss::skip || index <= known_saved_ || recaller_.is_dropped(index);
}

void Cursor::push(Epoch epoch, Buffer entry) {
    ready_bytes_ += entry.size() + sizeof(Item);
    ready_.push_back({{epoch, wanted_++}, std::move(entry), std::exchange(lost_, false)});
}

void Cursor::on_fetched(Instant now, std::size_t copy, Fetched& reply) {
    shunned_until_[copy] = {};
    adapt_timeout(now, reply);
    note_dropped(reply.state.dropped);
    known_saved_ = std::max(known_saved_, reply.state.saved);
    if (reply.first != wanted_) return;
    Lineage& lineage = reply.state.lineage;
    const Index common = common_prefix(passed_, lineage);
    forked_[copy] = common < std::min(passed_.last, reply.state.saved);
    const Index usable =
        forked_[copy] ? 0 : std::max(reply.state.saved, common_prefix(accepted_, lineage));
    for (Buffer& entry : reply.entries) {
        if (wanted_ > usable) break;
        if (!std::ranges::equal(entry, lost_entry)) {
            push(lineage.epoch_at(wanted_), std::move(entry));
            continue;
        }
        given_up_ = wanted_;
        if (on_loss_ == OnLoss::wait) break;
        ++wanted_;
        lost_ = true;
    }
    if (const Index passed = std::min(usable, wanted_ - 1); passed > passed_.last) {
        passed_ = std::move(lineage);
        passed_.truncate(passed);
    }
    // A late reply is as good as any if it brings entries.
    const bool progressed = wanted_ > reply.first;
    if (!progressed && copy != copy_) return;
    copy_ = copy;
    waiting_ = false;
    ask_at_ = progressed && wanted_ <= usable ? now : now + poll_interval;
    if (!progressed) turn_to_next_copy(now);
    holes_ = !progressed && wanted_ <= std::min(usable, reply.state.saved) ? holes_ + 1 : 0;
    if (holes_ > 0 && holes_ % (2 * placement_.copies()) == 0) recaller_.note_hole(now);
    on_tick(now);
}

// Entries that come twice were slow, not lost, and asking yet again would clog a narrow link. A
// dead keeper sends nothing twice, so it is still given up on quickly. However often one batch
// comes, it is one piece of evidence: a keeper that was paused answers all its requests at once.
void Cursor::adapt_timeout(Instant now, const Fetched& reply) {
    if (reply.first < wanted_ && !reply.entries.empty()) {
        if (reply.first <= repeated_) return;
        repeated_ = reply.first;
        reply_timeout_ = std::min(2 * reply_timeout_, reply_timeout_max);
    } else if (reply.first == wanted_ && now - asked_at_ < reply_timeout_ / 4) {
        reply_timeout_ = std::max(reply_timeout_ / 2, reply_timeout_min);
    }
}

void Cursor::on_tick(Instant now) {
    if (ready_bytes_ >= read_ahead_bytes) return;
    if (const auto end = recaller_.end_of_loss(wanted_); end && on_loss_ == OnLoss::skip) {
        wanted_ = *end;
        lost_ = true;
    }
    if (recaller_.is_in_charge(now, wanted_) && may_recall(wanted_)) {
        waiting_ = false;
        ask_at_ = {};
        return recaller_.ask(now, wanted_);
    }
    if (now < ask_at_) return;
    if (waiting_) {
        shunned_until_[copy_] = now + shun_for;
        turn_to_next_copy(now);
    } else {
        asked_at_ = now;
    }
    waiting_ = true;
    ask_at_ = now + reply_timeout_;
    const Index last = wanted_ <= accepted_.last ? accepted_.last : 0;
    host_.send(placement_.keeper(copy_), Fetch{client_, journal_, wanted_, last});
}

void Cursor::turn_to_next_copy(Instant now) {
    for (std::size_t step = 1; step <= placement_.copies(); ++step) {
        if (now < shunned_until_[(copy_ + step) % placement_.copies()]) continue;
        copy_ = (copy_ + step) % placement_.copies();
        return;
    }
    copy_ = (copy_ + 1) % placement_.copies();
}

std::optional<Cursor::Item> Cursor::next() {
    if (ready_.empty()) return std::nullopt;
    Item item = std::move(ready_.front());
    ready_.pop_front();
    ready_bytes_ -= item.bytes.size() + sizeof(Item);
    return item;
}

}  // namespace headroom::journal
