#include "ledger/price_turn.h"

#include "base/meter.h"
#include "ledger/prices/lanes.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

PriceTurn::PriceTurn(Parts parts, const Policies& policies)
    : with_(std::move(parts)),
      slice_max_(policies.slice_max),
      express_orders_per_s_(policies.express_orders_per_s),
      express_{.lane = Lane::express, .slice = std::min(price_reviews_per_call, slice_max_)},
      common_{.lane = Lane::common,
              .slice = std::min(common_reviews_per_call, slice_max_),
              .delay = policies.common_delay} {}

void PriceTurn::set_lane(std::uint32_t place) {
    auto& [safety, allocation] = with_.states.edit(place);
    const double orders = allocation.flow.orders_per_s + allocation.unlearned.orders;
    const Lane lane = next_lane(
        {.lane = safety.terms.lane,
         .busyness = safety.fit.pace == Pace::one_of_few ? 1 : orders / express_orders_per_s_,
         .is_current =
             safety.stop_version != 0 && safety.looked_at_version == with_.marks.version()});
    if (std::exchange(safety.terms.lane, lane) != lane) safety.terms_changed = true;
    with_.lookout.set_lane(with_.states.slot_of(place), lane);
}

// As for a fill: what it adds, and as much again for a move.
void PriceTurn::on_new_debt(AccountId id, double added, bool is_steeper) {
    Safety& safety = with_.holders.wake(id).safety;
    const std::uint32_t place = with_.books.place_of(id);
    const bool is_borne =
        added <= 0 || with_.lookout.bears_debt(with_.states.slot_of(place), 2 * added);
    if (is_borne && !is_steeper) return;
    const Lane lane = safety.terms.lane;
    if (!std::exchange(safety.has_new_debt[raw(lane)], true))
        (lane == Lane::express ? express_ : common_).debtors.push_back(place);
}

bool PriceTurn::is_behind() const {
    const bool is_long = common_.found.size() > express_.slice && !common_.looked.empty();
    return is_late() || is_long || common_.blinded.size() + common_.debtors.size() > express_.slice;
}

void PriceTurn::begin_look(Instant now, Track& track) {
    const meter::Job job(track.lane == Lane::express ? "look_express" : "look");
    track.look_due = now + look_interval;
    if (track.lane == Lane::common) with_.holders.on_look();
    track.found.clear();
    for (const std::uint32_t slot :
         with_.lookout.look(with_.marks, with_.blind_spots.stretch_max(), track.lane)) {
        const std::uint32_t place = with_.states.place_in(slot);
        place == AccountStates::none ? with_.lookout.vacate(slot) : track.found.push_back(place);
    }
    track.looked = track.found;
    track.looked_at = with_.marks.place();
    track.reviews_due = track.found.empty() ? now : now + track.delay;
    track.stopped_by_look = 0;
}

// Gateways are told of a look only once every account that it found has been reviewed.
void PriceTurn::follow_prices(Instant now, Track& track, bool is_beat, bool holds_word) {
    const char* const name = track.lane == Lane::express ? "express_reviews" : "look_reviews";
    const meter::Job job(name);
    if (track.looked.empty()) {
        if (!is_beat || now < track.look_due) return;
        begin_look(now, track);
    }
    if (now < track.reviews_due) return;
    const auto slice = track.looked.first(std::min(track.looked.size(), track.slice));
    track.looked = track.looked.subspan(slice.size());
    meter::count(name, slice.size());
    track.stopped_by_look += with_.review(now, slice);
    if (track.stopped_by_look * stormy_one_in > with_.states.size()) stormy_until_ = now + 1s;
    if (!track.looked.empty()) return;
    if (track.lane == Lane::common) with_.holders.on_look_reviewed();
    track.has_looked = true;
    if (!holds_word) track.covered.guarded = track.looked_at;
}

// The word comes to a place once those have been reviewed that were waiting when it was taken, and
// only then is the next taken.
void PriceTurn::begin_settling(Instant now, Track& track) {
    if (track.settling) return;
    const auto exposed = with_.lookout.exposed_to(with_.blind_spots.stretch_max(), track.lane);
    if (!exposed.empty()) {
        if (now < track.pass_due) return;
        track.pass_due =
            now + std::min<Duration>(blind_rest_per_try * exposed.size(), blind_rest_max);
    }
    track.untried.assign(exposed.rbegin(), exposed.rend());
    track.tries_due = now + track.delay;
    track.settling = with_.blind_spots.settled();
    track.debtors_to_settle = track.debtors.size();
}

// Finds the accounts that blind spots may have taken too much from, and reviews them.
void PriceTurn::try_blind_spots(Instant now, Track& track) {
    if ((track.untried.empty() && track.blinded.empty()) || now < track.tries_due) return;
    const meter::Job job("blind_pass");
    const double stretch = with_.blind_spots.stretch_max();
    const auto id_at = [&](std::uint32_t slot) {
        const std::uint32_t place = with_.states.place_in(slot);
        return place == AccountStates::none ? any_account : with_.books.account_at(place);
    };
    const auto try_spots = [&](std::uint32_t slot) {
        const std::uint32_t place = with_.states.place_in(slot);
        const double hidden =
            with_.blind_spots.of(id_at(slot), with_.states[place].allocation).held;
        if (!with_.lookout.bears_blindness(slot, with_.marks, stretch, hidden))
            track.blinded.push_back(place);
    };
    const std::size_t tries = std::min({track.untried.size(), blind_tries_per_call, slice_max_});
    meter::count("blind_tries", tries);
    with_.ahead.each(std::span(track.untried).last(tries), Lookahead::blind_seats, id_at,
                     try_spots);
    track.untried.resize(track.untried.size() - tries);
    // A spot that has ended meanwhile has left its debts instead.
    track.debtors_to_settle = track.debtors.size();

    const char* const name = track.lane == Lane::express ? "express_blind" : "blind_reviews";
    const meter::Job reviewing(name);
    const std::size_t reviews = std::min(track.blinded.size(), track.slice);
    meter::count(name, reviews);
    with_.review(now, std::span(track.blinded).last(reviews));
    track.blinded.resize(track.blinded.size() - reviews);
}

// A look may be long, and only a stop keeps other gateways from a debt's room. So these wait for
// no look, in either lane.
void PriceTurn::review_debtors(Instant now, Track& track, std::size_t most) {
    const meter::Job job("debt_reviews");
    List& debtors = track.debtors;
    const auto slice = std::span(debtors).first(std::min({debtors.size(), most, slice_max_}));
    meter::count("debt_reviews", slice.size());
    for (const std::uint32_t place : slice)
        with_.states.edit(place).safety.has_new_debt[raw(track.lane)] = false;
    has_stops_ = with_.review(now, slice) > 0 || has_stops_;
    track.debtors_to_settle -= std::min(track.debtors_to_settle, slice.size());
    debtors.erase(debtors.begin(), debtors.begin() + std::ssize(slice));
}

void PriceTurn::review_express_debtors(Instant now) {
    review_debtors(now, express_, reviews_between_readings);
}

void PriceTurn::end_settling(Track& track) {
    if (track.settling && track.untried.empty() && track.blinded.empty() &&
        track.debtors_to_settle == 0)
        track.covered.settled = *std::exchange(track.settling, std::nullopt);
}

void PriceTurn::work(Instant now, bool is_beat, bool holds_word) {
    for (Track* track : {&express_, &common_}) {
        const bool is_express = track == &express_;
        if (is_beat || !is_express) follow_prices(now, *track, is_beat, holds_word);
        if (is_beat) begin_settling(now, *track);
        if (is_beat || !is_express) try_blind_spots(now, *track);
        review_debtors(now, *track, price_reviews_per_call);
        end_settling(*track);
    }
    vouch(vouched_, common_.covered, express_.covered);
}

}  // namespace headroom::ledger
