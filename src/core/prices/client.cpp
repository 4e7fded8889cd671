#include "prices/client.h"

#include "base/invariant.h"
#include "prices/board.h"
#include "prices/pair_protocol.h"
#include "prices/scales.h"
#include "prices/tap.h"

namespace headroom::prices {
namespace {

constexpr Duration lesson_interval = 250ms;
constexpr Duration part_interval = 2ms;
constexpr Duration lesson_time_per_name = 1us;
// A feed with later contracts than ours has either met a quicker ledger, or outlived a restore. So
// it is taught only so often, and a quicker ledger teaches it again.
constexpr int lessons_if_ahead = 3;

}  // namespace

struct Client::State {
    Host& host;
    Board board;
    Duration age_max;
    NodeId tap;
    std::optional<Follower> follower{};  // Unless it has a tap.
    std::optional<Followed> followed{};  // If it has.
    Digest digest{};
    std::vector<Guess> new_guesses{};
    std::vector<InstrumentId> new_remarks{};
    Scales scales{};
    int lessons = 0;  // Of those.
    Instant lesson_at{};
    std::uint32_t next_part = 0;
    std::optional<NodeId> pupil{};  // Of a lesson that is not for every feed.
    std::vector<Tick> disputed{};
    Instant disputed_until{};
    std::uint64_t disputes_version = 0;

    [[nodiscard]] std::optional<Proof> proof() const {
        if (followed) return followed->proof;
        return follower ? follower->proof() : std::nullopt;
    }

    void apply(FeedPlace until, const ChangesView& changes) {
        if (until.life != digest.swings.until.life) {
            lesson_at = {};
            board.on_new_feed();
        }
        board.apply(changes);
        changes.read(digest);
    }

    bool on_followed(NodeId from, Frame frame) {
        if (frame.type != Followed::type || from != tap) return false;
        const bool is_whole = wire::take(frame.body, followed.emplace());
        INVARIANT(is_whole);
        if (const auto changes = ChangesView::of(frame.body)) apply(followed->place, *changes);
        return true;
    }

    void send_part(Instant now) {
        const Scales part = scales.part_at(next_part);
        if (pupil || !follower) {
            host.send(pupil.value_or(tap), part);
        } else {
            follower->send_upstream(part);
        }
        next_part = part.later_parts != 0 ? next_part + 1 : 0;
        lesson_at =
            now + (next_part != 0 ? part_interval
                                  : lesson_interval + static_cast<int>(part.underlyings.size()) *
                                                          lesson_time_per_name);
    }

    void set_disputed(std::vector<Tick> ticks) {
        disputes_version += disputed.empty() && ticks.empty() ? 0 : 1;
        disputed = std::move(ticks);
    }

    // A feed that stands by has missed the lessons from before its start.
    void on_opinion(Instant now, NodeId feed, SecondOpinion& opinion) {
        set_disputed(std::move(opinion.disputed));
        disputed_until = now + SecondOpinion::term;
        if (opinion.stamp >= scales.stamp || digest.swings.stamp != scales.stamp || now < lesson_at)
            return;
        if (next_part == 0) pupil = feed;
        send_part(now);
    }

    void give_lesson(Instant now) {
        if (next_part != 0 && now >= lesson_at) return send_part(now);
        const Stamp known = digest.swings.stamp;
        const bool is_due =
            known < scales.stamp || lessons < (known == scales.stamp ? 1 : lessons_if_ahead);
        if (!is_due || now < lesson_at || !proof()) return;
        pupil.reset();
        ++lessons;
        send_part(now);
    }
};

Client::Client(Host& host, const Settings& settings, std::vector<Price> opening,
               std::optional<NodeId> tap)
    : state_(new State{host, Board(std::move(opening)), settings.price_age_max,
                       tap.value_or(NodeId{})}) {
    if (tap) return;
    state_->follower.emplace(
        host, settings, Follower::Upstream{settings.topology.price_relays, settings.price_feeds},
        [this](FeedPlace until, const ChangesView& changes) { state_->apply(until, changes); });
}

Client::~Client() = default;

bool Client::on_message(Instant now, NodeId from, Frame frame) {
    if (state_->follower ? state_->follower->on_message(now, from, frame)
                         : state_->on_followed(from, frame))
        return true;
    return state_->host.dispatch<PriceQuery>(
               frame, [&](const PriceQuery&) { state_->host.send(from, view(now)); }) ||
           state_->host.dispatch<SecondOpinion>(
               frame, [&](SecondOpinion& opinion) { state_->on_opinion(now, from, opinion); });
}

Instant Client::on_tick(Instant now) {
    state_->board.take_guesses(state_->new_guesses);
    state_->board.take_remarked(state_->new_remarks);
    if (state_->scales.stamp != Stamp{}) state_->give_lesson(now);
    if (!state_->disputed.empty() && now >= state_->disputed_until) state_->set_disputed({});
    return state_->follower ? state_->follower->on_tick(now) : Instant::max();
}

void Client::rest_for(Duration pace) {
    if (state_->follower) state_->follower->set_pace_min(pace);
}

void Client::teach(Stamp stamp, const std::function<Scales()>& make) {
    if (stamp <= state_->scales.stamp) return;
    state_->scales = make();
    state_->lessons = 0;
    state_->next_part = 0;
    state_->lesson_at = {};
}

const Digest& Client::digest() const { return state_->digest; }

std::span<const Guess> Client::new_guesses() const { return state_->new_guesses; }

std::span<const InstrumentId> Client::new_remarks() const { return state_->new_remarks; }

PriceView Client::view(Instant now) const {
    return state_->follower ? state_->follower->view(now) : PriceView{};
}

void Client::set_opening(InstrumentId underlying, Price price) {
    state_->board.set_opening(underlying, price);
}

void Client::inherit_guess(InstrumentId underlying, float move) {
    state_->board.inherit(underlying, move);
}

std::span<const Price> Client::prices() const { return state_->board.prices(); }

bool Client::has_ticked(InstrumentId id) const { return state_->board.has_ticked(id); }

Remark Client::remark_on(InstrumentId id) const { return state_->board.remark_on(id); }

std::span<const Tick> Client::disputed() const { return state_->disputed; }

std::uint64_t Client::disputes_version() const { return state_->disputes_version; }

InstrumentId Client::id_at(std::uint32_t index) const { return state_->board.id_at(index); }

FeedPlace Client::place() const {
    return state_->follower ? state_->follower->place()
                            : state_->followed.value_or(Followed{}).place;
}

Instant Client::fresh_until() const {
    const auto proof = state_->proof();
    return proof ? proof->alive_at + state_->age_max : Instant{};
}

Instant Client::complete_at() const { return state_->proof().value_or(Proof{}).complete_at; }

void Client::take_changed(std::vector<InstrumentId>& changed) {
    state_->board.take_changed(changed);
}

}  // namespace headroom::prices
