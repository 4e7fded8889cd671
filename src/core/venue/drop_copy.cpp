#include "venue/drop_copy.h"

#include "protocol/edition_at_loss.h"

namespace headroom::venue {

namespace {
// Epochs and positions go back only if a shard has lost the end of its journal. Nothing else keeps
// that up for so long: a deposed leader confirms nothing more, and late messages soon end.
constexpr Duration gone_back_after = 500ms;
constexpr std::uint64_t gone_back_after_confirms = 10;

// A ledger books all the legs of a spread's trade or none, so a batch never ends among them.
// `kept` begins at the place `first`.
void add_awaited(DropBatch& batch, const StreamSender<DropEvent>::Items& kept,
                 std::uint64_t first) {
    for (std::uint64_t next = batch.first + batch.events.size() - first;
         !batch.events.empty() && batch.events.back().awaits_next && next < kept.size(); ++next) {
        batch.events.push_back(kept[next]);
    }
}
}  // namespace

void DropCopy::bind_from(std::uint64_t place) {
    for (; place + 1 < end(); ++place)
        stream_.unconfirmed()[place - stream_.first()].awaits_next = true;
}

bool DropCopy::Spell::lasts(Instant now, bool holds) {
    if (!holds) confirms = 0;
    if (holds && confirms++ == 0) since = now;
    return confirms >= gone_back_after_confirms && now - since >= gone_back_after;
}

void DropCopy::release_held(Instant until) {
    while (!held_.empty() && held_.begin()->first <= until) {
        stream_.push(held_.begin()->second);
        held_.erase(held_.begin());
    }
}

void DropCopy::name_last(const DropEvent& event, VenueIds ids) {
    boost::pfr::for_each_field(
        ids, [](std::string& id) { id.resize(std::min(id.size(), VenueIds::bytes_max)); });
    names_.push_back({stream_.end() - 1, event, std::move(ids)});
}

void DropCopy::on_confirm(Instant now, NodeId from, const DropConfirm& confirm) {
    if (!lower_.lasts(now, confirm.epoch < epoch_) && confirm.epoch < epoch_) return;
    const bool is_behind = confirm.saved < stream_.first();
    level_until_ = is_behind ? now : now + gone_back_after / 2;
    wanted_again_.reset();
    if (behind_.lasts(now, is_behind)) go_back(confirm.saved);
    put_away(now, confirm.saved);
    if (confirm.epoch > epoch_ || leader_ != from) stream_.rewind();
    epoch_ = confirm.epoch;
    leader_ = from;
}

void DropCopy::put_away(Instant now, std::uint64_t position) {
    if (position <= stream_.first() || position > stream_.end()) return;
    const auto oldest = stream_.unconfirmed().begin();
    confirmed_.insert(confirmed_.end(), oldest,
                      oldest + static_cast<std::ptrdiff_t>(position - stream_.first()));
    // Those legs went again as one item, and the stream must hear that only that has arrived.
    const auto last = oldest + static_cast<std::ptrdiff_t>(position - 1 - stream_.first());
    if (std::all_of(oldest, last, [](const DropEvent& each) { return each.awaits_next; }))
        stream_.confirm(now, stream_.first() + 1);
    stream_.confirm(now, position);
    for (; !names_.empty() && names_.front().place < position; names_.pop_front())
        confirmed_names_.push_back(std::move(names_.front()));
    while (confirmed_.size() > confirmed_kept_max) confirmed_.pop_front();
    while (!confirmed_names_.empty() && confirmed_names_[0].place + confirmed_.size() < position)
        confirmed_names_.pop_front();
}

void DropCopy::go_back(std::uint64_t position) {
    has_loss_ = true;
    if (position + confirmed_.size() >= stream_.first()) {
        wanted_again_ = position;
        return;
    }
    behind_ = {};
    relisted_.emplace();
    batch_.gone = gone();
}

void DropCopy::flush(Instant now, Host& host, std::uint32_t edition_at_loss) {
    edition_at_loss_ = edition_at_loss;
    release_held(now);
    if (!leader_) return;
    if (const auto first = std::exchange(wanted_again_, std::nullopt)) {
        const auto lacking = static_cast<std::ptrdiff_t>(stream_.first() - *first);
        const auto count =
            std::min<std::ptrdiff_t>(lacking, StreamSender<DropEvent>::batch_items_max);
        batch_.first = *first;
        batch_.events.assign(confirmed_.end() - lacking, confirmed_.end() - lacking + count);
        add_awaited(batch_, confirmed_, stream_.first() - confirmed_.size());
        send(now, host, *leader_, confirmed_names_);
    }
    // All that is due, or an exchange whose turns have grown long would fall ever further behind.
    for (;;) {
        batch_.first = stream_.take_batch(now, batch_.events);
        if (batch_.events.empty() && now - sent_at_ < drop_heartbeat) return;
        add_awaited(batch_, stream_.unconfirmed(), stream_.first());
        send(now, host, *leader_, names_);
    }
}

void DropCopy::send(Instant now, Host& host, NodeId leader, const std::deque<NamedEvent>& names) {
    batch_.clock = now;
    const auto from = [&](std::uint64_t place) {
        return std::ranges::lower_bound(names, place, {}, &NamedEvent::place);
    };
    batch_.names.assign(from(batch_.first), from(batch_.first + batch_.events.size()));
    put_edition_at_loss(batch_, edition_at_loss_);
    host.send(leader, batch_);
    batch_.gone = {};
    sent_at_ = now;
}

DropsGone DropCopy::gone() const {
    DropsGone gone{stream_.first(), fills_};
    for (const DropEvent& event : save().events) {
        if (event.kind == DropKind::fill) gone.kept.push_back(event.id);
    }
    std::ranges::sort(gone.kept);
    for (; !gone.kept.empty() && gone.kept.back() >= gone.fills; gone.kept.pop_back())
        gone.fills = gone.kept.back() - 1;
    return gone;
}

std::optional<std::vector<DropEvent>> DropCopy::fills_after(std::uint64_t id) const {
    if (id > fills_ || fills_ - id > backlog()) return std::nullopt;
    std::vector<DropEvent> found(fills_ - id);
    std::size_t missing = found.size();
    const auto take = [&](const DropEvent& event) {
        if (event.kind != DropKind::fill || event.id <= id) return;
        if (std::exchange(found.at(event.id - id - 1), event).id == 0) --missing;
    };
    for (const auto& [until, event] : held_) take(event);
    const auto& sent = stream_.unconfirmed();
    for (auto event = sent.rbegin(); event != sent.rend() && missing > 0; ++event) take(*event);
    return missing == 0 ? std::optional(std::move(found)) : std::nullopt;
}

DropCopy::Saved DropCopy::save() const {
    Saved saved{epoch_, fills_, stream_.first()};
    saved.events.assign(stream_.unconfirmed().begin(), stream_.unconfirmed().end());
    for (const auto& [until, event] : held_) saved.events.push_back(event);
    return saved;
}

void DropCopy::restore(const Saved& saved) {
    epoch_ = saved.epoch;
    fills_ = saved.fills;
    stream_ = {saved.first, saved.events};
}

}  // namespace headroom::venue
