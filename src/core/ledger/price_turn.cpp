#include "ledger/price_turn.h"

#include "base/meter.h"
#include "ledger/prices/lanes.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

static void drop_first(std::size_t count, std::vector<std::uint32_t>& places) {
    places.erase(places.begin(), places.begin() + static_cast<std::ptrdiff_t>(count));
}

PriceTurn::PriceTurn(Parts parts, const Policies& policies)
    : with_(std::move(parts)),
      slice_max_(std::min(reviews_per_call, policies.slice_max)),
      tries_max_(std::min(blind_tries_per_call, policies.slice_max)),
      express_orders_per_s_(policies.express_orders_per_s),
      express_{.lane = Lane::express},
      common_{.lane = Lane::common, .delay = policies.common_delay} {}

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
    const std::size_t most = std::min(reviews_per_beat, slice_max_);
    const bool is_long = common_.found.size() > most && !common_.looked.empty();
    return is_late() || is_long || common_.blinded.size() + common_.debtors.size() > most;
}

// It begins with the first. A beat does all of the express lane's.
PriceTurn::Reviewed PriceTurn::review_some(Instant now, const Track& track, const char* name,
                                           std::span<const std::uint32_t> places) {
    const meter::Job job(name);
    places = places.first(std::min(places.size(), slice_max_));
    const bool takes_all = track.lane == Lane::express && track.has_beat;
    Reviewed done;
    while (done.count < places.size() && (done.count == 0 || !with_.effort.is_spent())) {
        const std::size_t left = places.size() - done.count;
        const auto some =
            places.subspan(done.count, takes_all ? left : std::min(left, accounts_per_step));
        done.stopped += with_.review(now, some);
        done.count += some.size();
    }
    meter::count(name, done.count);
    return done;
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
    with_.effort.add(with_.lookout.accounts_read() / reads_per_effort);
    // A round values only so much, and then stops accounts on their bounds.
    if (track.lane == Lane::express) {
        std::ranges::stable_sort(track.found, std::greater{}, [&](std::uint32_t place) {
            return with_.states[place].allocation.flow.orders_per_s;
        });
    }
    track.looked = track.found;
    track.looked_at = with_.marks.place();
    track.reviews_due = track.found.empty() ? now : now + track.delay;
    track.stopped_by_look = 0;
}

// Gateways are told of a look only once every account that it found has been reviewed.
void PriceTurn::follow_prices(Instant now, Track& track, bool holds_word) {
    if (track.looked.empty()) {
        if (!track.has_beat || now < track.look_due) return;
        begin_look(now, track);
    }
    if (now < track.reviews_due) return;
    const char* const name = track.lane == Lane::express ? "express_reviews" : "look_reviews";
    const Reviewed reviewed = review_some(now, track, name, track.looked);
    track.looked = track.looked.subspan(reviewed.count);
    track.stopped_by_look += reviewed.stopped;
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
    const std::size_t tries = std::min(track.untried.size(), tries_max_);
    with_.effort.add(tries / reads_per_effort);
    meter::count("blind_tries", tries);
    with_.ahead.each(std::span(track.untried).last(tries), Lookahead::blind_seats, id_at,
                     try_spots);
    track.untried.resize(track.untried.size() - tries);
    // A spot that has ended meanwhile has left its debts instead.
    track.debtors_to_settle = track.debtors.size();

    const char* const name = track.lane == Lane::express ? "express_blind" : "blind_reviews";
    List& blinded = track.blinded;
    drop_first(review_some(now, track, name, blinded).count, blinded);
}

// A look may be long, and only a stop keeps other gateways from a debt's room. So these wait for
// no look, in either lane.
void PriceTurn::review_debtors(Instant now, Track& track) {
    List& debtors = track.debtors;
    if (debtors.empty()) return;
    const Reviewed reviewed = review_some(now, track, "debt_reviews", debtors);
    for (const std::uint32_t place : std::span(debtors).first(reviewed.count))
        with_.states.edit(place).safety.has_new_debt[raw(track.lane)] = false;
    has_stops_ = reviewed.stopped > 0 || has_stops_;
    track.debtors_to_settle -= std::min(track.debtors_to_settle, reviewed.count);
    drop_first(reviewed.count, debtors);
}

void PriceTurn::review_express_debtors(Instant now) { review_debtors(now, express_); }

void PriceTurn::work_on(Instant now, Track& track, bool holds_word) {
    follow_prices(now, track, holds_word);
    if (track.has_beat) begin_settling(now, track);
    try_blind_spots(now, track);
    review_debtors(now, track);
    if (track.settling && track.untried.empty() && track.blinded.empty() &&
        track.debtors_to_settle == 0)
        track.covered.settled = *std::exchange(track.settling, std::nullopt);
    track.has_beat = false;
}

// Gateways wait for the express lane's slices, so only a beat has one. The common lane has what is
// left of the round, or else the next.
void PriceTurn::work(Instant now, bool is_beat, bool holds_word) {
    if (is_beat) express_.has_beat = common_.has_beat = true;
    is_beat ? work_on(now, express_, holds_word) : review_express_debtors(now);
    if (!is_beat || !with_.effort.is_spent()) work_on(now, common_, holds_word);
    vouch(vouched_, common_.covered, express_.covered);
}

}  // namespace headroom::ledger
