// What the leveller tells gateways besides their budgets: when to block, and when to report.
//
// A gateway blocks only an order that loses more, in some probe, than it is advised that there is
// room for. The plain advice leaves open orders out, and so seldom changes. A gateway that has
// refused an order which can't fit is given a sharp figure between that order and the room that is
// left. It then blocks such orders without asking, until the room passes that figure.
//
// Among many accounts, only a gateway that has had an order of one is advised on it.
#include "ledger/allocation/leveller.h"
#include "ledger/tuning.h"

namespace headroom::ledger {
namespace {

constexpr Duration watch_for = 1s;
// Once the room has outgrown the plain advice, the next is so much larger.
constexpr double plain_lead = 1.25;
// Sharp advice is wrong from a release until the next reaches the gateway. So it is given only to
// an account that has had none for so many round trips.
constexpr int quiet_round_trips = 20;
// Each Budget carries the account's spare. One is sent for that alone to a gateway whose figure is
// off by this part of the room: always if it has blocked an order, and otherwise only one in each
// `telling_cost`. Of many gateways, those go only to a slow account's own.
constexpr double slow_orders_per_s = 20;
constexpr double told_off_part = 0.01;
constexpr Duration telling_cost = 500us;
// A slow account's figures are checked whenever its spare moves, and any account's this often.
constexpr Duration check_interval = tuning::turn_interval / 2;

// An order that can't deepen a deficit has room too.
double with_deficit(double room, const Safety& safety) {
    const Room& bound = safety.room;
    const double most = room + std::max(0.0, -safety.least) + bound.room_missed();
    return std::max(0.0, most) * (1 + float_error);
}

}  // namespace

void Leveller::advise_plainly(AccountId id, const Safety& safety, Allocation& allocation) {
    Advice& advice = allocation.advice;
    if (!advice.plain && !safety.fit.has_prices) return;  // It would be at the opening prices.
    Probes room{};
    bool outgrown = false;
    bool shrunk = false;
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        room[probe] = float_above(with_deficit(safety.room.by_run().probes[probe], safety));
        if (!advice.plain) continue;
        outgrown = outgrown || room[probe] > (*advice.plain)[probe];
        shrunk = shrunk || room[probe] * 2 < (*advice.plain)[probe];
    }
    const bool is_quiet = allocation.flow.orders_per_s < 1;
    if (advice.plain && !outgrown && !(shrunk && is_quiet)) return;
    if (outgrown) {
        const float lead = (plain_lead - 1) * std::ranges::min(room) +
                           (is_quiet ? 0 : allocation.flow.large + std::ranges::max(room) / 8);
        for (float& each : room) each += lead;
    }
    advice.plain = room;
    for (const auto& [seat, seated] : allocation.seats) {
        if (seated.is_advised || seated.visits > 0 || safety.fit.pace == Pace::one_of_few)
            mark_changed(seat, id, allocation);
    }
}

// An order that the probes let pass gets a figure for the scenario in which it lacks most.
void Leveller::advise_beyond_probes(Instant now, AccountId id, const Safety& safety,
                                    Allocation& allocation) {
    Advice& advice = allocation.advice;
    const Pool* pool = escrow_.pool(id);
    if (!advice.watching || now < advice.exact_from) {
        advice.other = {};
        return;
    }
    const model::Losses open =
        pool != nullptr && allocation.unheard == Probes{} ? pool->open() : model::Losses{};
    const auto left_in = [&](std::size_t scenario) {
        const double proved = allocation.proved_of(open[scenario], office_.books.account(id));
        return float_above(with_deficit(safety.room.by_scenario()[scenario] - proved, safety));
    };
    if (left_in(advice.other.scenario) > advice.other.room) advice.other = {};
    for (const Want& want : allocation.wants.all()) {
        bool is_blocked = false;
        for (std::size_t probe = 0; probe < probe_count; ++probe)
            is_blocked = is_blocked || want.loss_in(model_.probes[probe]) > advice.sharp[probe];
        if (is_blocked || !want.is_by_scenario) continue;
        if (want.loss_in(advice.other.scenario) <= advice.other.room) {
            const auto lack_in = [&](std::size_t s) { return want.loss_in(s) - left_in(s); };
            std::uint32_t worst = 0;
            for (std::uint32_t s = 1; s < scenarios_max; ++s) {
                if (lack_in(s) > lack_in(worst)) worst = s;
            }
            if (lack_in(worst) <= tuning::overcharge_part * want.worst()) continue;
            advice.other = {(left_in(worst) + want.loss_in(worst)) / 2, worst};
        }
        if (!allocation.seats[want.seat].knows_room) mark_changed(want.seat, id, allocation);
        allocation.seats[want.seat].knows_room = true;
    }
}

void Leveller::advise_sharply(Instant now, AccountId id, const Safety& safety,
                              Allocation& allocation, double spare) {
    Advice& advice = allocation.advice;
    if (!advice.watching && allocation.wants.all().empty()) return;
    const Flow& flow = allocation.flow;
    const bool was_watching = advice.watching;
    const bool is_short = std::ranges::any_of(allocation.wants.all(), [&](const Want& want) {
        return want.is_by_scenario ? stocker_.times_within_room(id, safety, allocation, want) < 1
                                   : want.charge > spare * (1 + float_error);
    });
    if (is_short || (was_watching && spare < flow.size_at(3))) advice.watch_until = now + watch_for;
    advice.watching = now < advice.watch_until && safety.fit.has_prices &&
                      now - advice.released_at > quiet_round_trips * sessions_.round_trip();
    if (advice.watching && !was_watching) advice.exact_from = now + 2 * sessions_.round_trip();
    if (advice.watching && now < advice.exact_from) level_again(advice.exact_from, id);

    Probes left{};
    bool holds = advice.watching;
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        const double open = allocation.proved_in(probe, office_.books.account(id));
        const double room = safety.room.by_scenario()[model_.probes[probe]];
        left[probe] = float_above(with_deficit(room - open, safety));
        holds = holds && left[probe] <= advice.sharp[probe];
    }
    const Probes before = advice.sharp;
    const Probes plain = advice.plain.value_or(left);
    // The plain advice may have shrunk since the sharp was given, and what is beyond it gets none.
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        advice.sharp[probe] = holds ? std::min(advice.sharp[probe], plain[probe]) : plain[probe];
    }
    for (const Want& want : allocation.wants.all()) {
        if (!advice.watching || now < advice.exact_from) break;
        for (std::size_t probe = 0; probe < probe_count; ++probe) {
            const float loss = want.loss_in(model_.probes[probe]);
            if (loss <= left[probe] || loss > plain[probe]) continue;
            if (loss <= advice.sharp[probe]) {
                advice.sharp[probe] = (left[probe] + loss) / 2;
            }
            if (!allocation.seats[want.seat].knows_room) mark_changed(want.seat, id, allocation);
            allocation.seats[want.seat].knows_room = true;
        }
    }
    const ScenarioRoom other_before = advice.other;
    advise_beyond_probes(now, id, safety, allocation);
    for (auto& [seat, seated] : allocation.seats) {
        if (!seated.knows_room) continue;
        if (advice.sharp != before || advice.other != other_before)
            mark_changed(seat, id, allocation);
        seated.knows_room = advice.sharp != plain || advice.other != ScenarioRoom{};
    }
    set_watches(id, allocation);
}

// A gateway that is passed over stays off, so a later check finds it.
void Leveller::tell_spare(Instant now, AccountId id, const Fit& fit, Allocation& allocation,
                          double spare) {
    Advice& advice = allocation.advice;
    advice.spare = static_cast<float>(spare);
    const double off = told_off_part * std::abs(fit.capacity) + float_error * std::abs(spare);
    const bool is_slow = allocation.flow.orders_per_s <= slow_orders_per_s;
    const bool has_moved = std::abs(advice.spare - advice.spare_checked) > off;
    if (now < advice.check_due && !(is_slow && has_moved)) return;
    advice.spare_checked = advice.spare;
    advice.check_due = now + check_interval;
    for (const Seat seat : roster_.seats) {
        SeatState& seated = allocation.seats[seat];
        if (seated.changed || std::abs(advice.spare - seated.spare_told) <= off) continue;
        // Orders from before its block may be reported after it, so that stands until it is told.
        const bool has_blocked = seated.blocked;
        seated.blocked = false;
        if (!has_blocked) {
            const bool is_likely =
                roster_.seats.size() <= few_gateways || (is_slow && seated.visits > 0);
            if (!is_likely || told_until_ > now + 1s) continue;
            told_until_ = std::max(told_until_, now) + telling_cost;
        }
        mark_changed(seat, id, allocation);
    }
}

// While any gateway blocks by the sharp advice, the ledger must hear of every release.
void Leveller::set_watches(AccountId id, Allocation& allocation) {
    for (const Seat seat : roster_.seats) {
        SeatState& seated = allocation.seats[seat];
        // Orders that are held by scenario use no money.
        const bool has_orders =
            seated.used > 0 || std::as_const(allocation).scenario_seats[seat].open != Probes{};
        const bool watched = allocation.advice.watching && (seated.watched || has_orders);
        if (seated.watched == watched) continue;
        seated.watched = watched;
        mark_changed(seat, id, allocation);
    }
}

}  // namespace headroom::ledger
