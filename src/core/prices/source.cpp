#include "prices/source.h"

#include "prices/pair_protocol.h"

namespace headroom::prices {
namespace {

constexpr Duration claim_interval = 4ms;
// So that sources which take turns in being the faster don't change the feed all the time.
constexpr Duration rest_before_claims = 500ms;
// A feed with the slower source shows its proofs as this much older, and so is a last resort.
constexpr Duration slow_source_handicap = 10ms;

}  // namespace

Source::Source(Host& host, const Settings& settings, std::uint32_t index)
    : tape(host.random() | 1),
      survey(tape, settings.price_age_max),
      host_(host),
      settings_(settings),
      index_(index),
      publisher_(host, tape) {
    if (settings.price_feeds > 1) step_down({});
}

bool Source::on_message(Instant now, NodeId from, Frame frame) {
    if (mirror_ && mirror_->relays.on_message(now, from, frame)) {
        if (const std::vector<Tick> ticks = mirror_->take_inherited(); !ticks.empty())
            survey.append(now, ticks);
        return true;
    }
    return host_.dispatch<Scales>(frame, [this](const Scales& scales) {
        if (!survey.learn(scales)) host_.reject_frame();
        if (mirror_ && scales.later_parts == 0) mirror_->on_scales();
    });
}

void Source::on_ping(Instant now, NodeId from, const Ping& ping, Proof proof) {
    const bool is_call = settings_.price_feeds > 1 && from.role == Role::prices;
    if (is_call) calls_.on_ping(now, from, ping);
    if (!mirror_ && (!is_call || ping.streams != 0))
        return publisher_.on_ping(now, from, ping, proof);
    if (!is_call) return;
    if (!mirror_) return publisher_.show(now, from, ping, tape.place(), proof);
    if (ping.streams != 0 && !mirror_->tape.place().covers(ping.held)) mirror_->relays.hurry();
    if (mirror_->faster() == Race::other) proof.complete_at -= slow_source_handicap;
    publisher_.show(now, from, ping, {}, proof);
}

void Source::append(Instant now, std::span<const Tick> ticks) {
    std::vector<Tick> edited;
    if (!unconfirmed_.empty()) {
        edited.assign(ticks.begin(), ticks.end());
        for (auto& [id, remark, price] : edited) {
            if (!Remark{remark}.is_confirmed()) unconfirmed_.erase(index_of(id));
            if (unconfirmed_.contains(index_of(id))) remark &= ~Remark::confirmed_bit;
        }
        ticks = edited;
    }
    survey.append(now, ticks);
    if (mirror_) mirror_->on_own(now, ticks);
}

Instant Source::publish(Instant now, Proof proof) {
    calls_.forget_silent(now);
    if (!mirror_ && calls_.have_left(tape.place())) {
        host_.log(Severity::warning, "standing by: the relays have turned to the other feed");
        step_down(now);
    }
    if (mirror_) return stand_by(now, proof);
    return publisher_.publish(now, proof) ? Instant::max() : now + settings_.tick;
}

void Source::step_down(Instant now) {
    stepped_down_at_ = now;
    mirror_ = std::make_unique<Mirror>(host_, settings_, tape, survey);
}

Instant Source::stand_by(Instant now, Proof proof) {
    const Instant next = mirror_->on_tick(now, has_source(now, proof));
    const bool is_wanted = calls_.want_a_stream();
    const bool is_nearer = calls_.is_nearer_to_all(settings_.topology.price_relays);
    const bool is_better = (mirror_->faster() ? mirror_->faster() == Race::own : is_nearer) &&
                           mirror_->is_fresh(now) && now - stepped_down_at_ > rest_before_claims;
    if ((is_wanted || is_better) && now - claimed_at_ >= claim_interval) {
        claimed_at_ = now;
        for (const auto& [relay, call] : calls_.all()) {
            if (call.ping.streams == 0) host_.send(relay, Claim{});
        }
    }
    if (!is_wanted) {
        take_over_at_.reset();
        return next;
    }
    if (!take_over_at_) take_over_at_ = now + handover_time_max;
    if (now < *take_over_at_ &&
        !calls_.have_all_stopped_by(mirror_->tape.place(), settings_.topology.price_relays))
        return std::min(next, *take_over_at_);
    take_over(now, proof);
    return now;
}

// A figure may have been confirmed long before the other feed saw the market leave it.
void Source::void_confirmations(Instant now) {
    std::vector<Tick> doubted;
    tape.for_each_tick([&](const Tick& tick) {
        if (!Remark{tick.remark}.is_confirmed()) return;
        const auto other = mirror_->tape.price_of(tick.underlying);
        if (!other || !survey.are_apart(tick.underlying, tick.price, *other)) return;
        doubted.push_back(tick);
        unconfirmed_.insert(index_of(tick.underlying));
    });
    append(now, doubted);
}

// Each feed has every second term, and none twice. FeedPlace::covers() rests on that.
void Source::take_over(Instant now, Proof proof) {
    void_confirmations(now);
    const FeedPlace last = mirror_->tape.place();
    std::uint32_t term = std::max({last.term, tape.place().term, calls_.highest_term()}) + 1;
    term += term % 2 == index_ ? 0 : 1;
    if (mirror_->is_fresh(now) && term == last.term + 1) {
        host_.log(Severity::warning, mirror_->faster() == Race::own
                                         ? "leading: the other feed's source is the slower"
                                         : "leading: the other feed is lost or late");
        survey.take_over(now, std::move(mirror_->tape), host_.random());
    } else {
        host_.log(Severity::info, "leading");
        survey.begin_life(host_.random() | 1, term);
    }
    mirror_.reset();
    take_over_at_.reset();
    for (const auto& [relay, call] : calls_.all()) {
        if (call.ping.streams != 0) publisher_.on_ping(now, relay, call.ping, proof);
    }
}

FeedView Source::view(Instant now, Proof proof) const {
    if (!mirror_) return {.has_source = has_source(now, proof), .leads = 1};
    return {.has_source = has_source(now, proof),
            .follows = mirror_->is_fresh(now),
            .is_behind = mirror_->faster() == Race::other,
            .disputed = mirror_->disputed()};
}

}  // namespace headroom::prices
