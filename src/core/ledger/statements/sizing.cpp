#include "ledger/statements/sizing.h"

namespace headroom::ledger {
namespace {

// The usual swing is exceeded by one sample in so many. Each moves it by up to this part.
constexpr Duration sample_interval = 5ms;
constexpr double exceeded_one_in = 6;
constexpr double swing_step = 0.08;
constexpr double swing_min = 1e-5;
constexpr double swing_max = 1;
// Reports, looks and words each wait for their turn, which adds so much to the round trip.
constexpr Duration turns_time = 15ms;

// What is kept back, so that a recall is through before prices force a stop: so many times the
// account's worst recent slide, and at most this part of its spare.
constexpr double cushion_slides = 2;
constexpr double cushion_part_max = 0.5;

// Budget is ample if every gateway can hold so many of the account's largest orders. Of a spare
// that is larger, at least this part is leased.
constexpr double ample_orders = 4;
constexpr double ample_part_min = 0.6;
// But no more than so many times what is ample and in use, so that an account with far more room
// than it needs can bear a fall while its shard is away.
constexpr double ample_times_max = 4;
// And never less than this part, as small orders say nothing of a large one or a burst to come.
constexpr double burst_part_min = 0.1;
// In a large shard this part of the spare beyond an ample stock for one gateway stays back, so that
// small moves need no review and no new terms.
constexpr double resting_part = 0.3;

// A quick lender there needs just what the account may want before the leader can add more: such a
// stock, a burst, so many surges and this part of what is in use.
constexpr double wanted_surges = 4;
constexpr double wanted_use_part = 0.5;
constexpr double busy_lead = 1.5;
// That is kept between these parts of the spare, but so many mean orders must fit, and the
// largest recent one.
constexpr double lent_part_min = 0.3;
constexpr double busy_part_max = 0.85;
constexpr double slow_part_max = 0.6;
constexpr double lent_orders_min = 30;
constexpr double largest_lead = 1.1;
// Slower accounts are most of a large firm, and send few of its orders. Terms that followed a late
// word would cost every gateway more than they save.
constexpr double busy_orders_per_s = 50;

// With a late word, the rest of the spare is to bear the usual swing. If that leaves less than this
// part, some orders are better than none.
constexpr double late_part_min = 0.2;
// Beyond so many large orders for each gateway, or a working amount with a quick lender, it is to
// bear a crash.
constexpr double needed_orders = 0.5;
constexpr double working_orders = 2;
constexpr double crash_swing = 1;

// What is handed out gives way to the terms that gateways have, between these parts of its aim.
constexpr double yielding_min = 0.7;
constexpr double yielding_max = 1.3;

// Amounts are stated with these factors to spare, so that they seldom change.
struct Spares {
    double allowance = 0;
    double allowance_min = 0;  // With less, it is cut.
    double unlisted = 0;
    double gross = 0;
    double far_off = 0;     // It is eased once that gains this factor,
    Duration rest{};        // and after this time.
    double swings_min = 0;  // An account that can't bear so many usual ones gets tight terms.
};
constexpr Spares steady{1.6, 1.1, 1.2, 1.3, 2, 500ms};        // For a slow account,
constexpr Spares firm{1.25, 1.1, 1.02, 1.1, 1.35, 100ms, 2};  // a busy one,
constexpr Spares loose{1.7, 1.3, 1.2, 1.1, 1.9, 250ms, 6};    // and one of few.
constexpr Spares tight{1.12, 1.02, 1.02, 1.1, 1.2, 30ms};
constexpr double kept_lead = 1.02;
// Among many accounts, terms allow for only this part of the fills of a lease's term.
constexpr double many_fills_part = 0.3;

// An allowance is not worth its messages below this stretch of all that is at stake, or this part
// of a large order.
constexpr double allowance_stretch_min = 1.0 / 4096;
constexpr double allowance_orders_min = 0.1;

constexpr bool is_sound(Spares spares) {
    return spares.allowance > spares.allowance_min && spares.allowance_min >= 1 &&
           spares.unlisted >= 1 && spares.gross >= 1 && spares.far_off > 1;
}
static_assert(is_sound(steady) && is_sound(firm) && is_sound(loose) && is_sound(tight));

}  // namespace

void Lag::on_tick(Instant now, Duration round_trip, const prices::Swings& swings) {
    if (now < due_) return;
    due_ = now + sample_interval;
    lateness_ = std::clamp(3 * seconds_in(round_trip) / seconds_in(blind_max_) - 1, 0.0, 1.0);
    places_.add(now, swings.until);
    places_.age(now - std::max(round_trip + turns_time - blind_max_, sample_interval));
    const prices::Swing sample = swings.since(places_.aged(), swings.stamp.edition);
    const double size = std::min<double>(sample.fall + sample.rise, swing_max);
    const double step = swing_step * std::max(size, swing_);
    swing_ = size > swing_ ? std::min(swing_ + step, size)
                           : std::max(swing_ - step / (exceeded_one_in - 1) - swing_min, size);
}

Pace pace_of(const Flow& flow, bool is_one_of_many) {
    if (!is_one_of_many) return Pace::one_of_few;
    return flow.orders_per_s < busy_orders_per_s ? Pace::slow : Pace::busy;
}

static double for_stocks(const Use& use, const Flow& flow) {
    const double spare = use.spare;
    const double ample = flow.large > 0 ? ample_orders * flow.large * use.gateways : spare;
    const double part = std::clamp(ample_times_max * (ample + use.used), burst_part_min * spare,
                                   ample_part_min * spare);
    const double resting =
        use.pace != Pace::one_of_few ? resting_part * (spare - ample_orders * flow.large) : 0;
    return std::min(spare - resting, std::max({ample, part, flow.burst(use.used, spare)}));
}

static double for_single_orders(const Flow& flow) {
    return std::max(lent_orders_min * flow.mean, largest_lead * flow.remembered.largest);
}

static double for_lender(const Use& use, const Flow& flow) {
    const double wanted = ample_orders * flow.large + wanted_surges * flow.surge +
                          wanted_use_part * use.used + flow.burst(use.used, use.spare);
    const bool is_slow = use.pace == Pace::slow;
    const double part_max = is_slow ? slow_part_max : busy_part_max;
    const double part_min = flow.large > 0 ? lent_part_min : part_max;
    return std::max(
        std::clamp((is_slow ? 1 : busy_lead) * wanted, part_min * use.spare, part_max * use.spare),
        for_single_orders(flow));
}

double working_amount(const Flow& flow) {
    return working_orders * flow.large + wanted_surges * flow.surge;
}

static const Spares& spares_for(Pace pace) {
    return pace == Pace::slow ? steady : pace == Pace::busy ? firm : loose;
}

double room_to_keep(Terms terms, Pace pace) {
    return kept_lead * spares_for(pace).allowance_min * terms.allowance.value();
}

// New terms cost every gateway, and the lender's share changes with no message.
static double yielding_to_terms(double aim, const Use& use, const Flow& flow) {
    if (use.pace == Pace::one_of_few) return aim;
    const double fits = std::min(use.spare - kept_lead * room_to_keep(use.told, use.pace),
                                 use.told.unlisted.value() / kept_lead - use.used - use.beside);
    const double least = std::max(yielding_min * aim, std::min(aim, for_single_orders(flow)));
    return fits >= least && fits <= yielding_max * aim ? fits : aim;
}

Handout hand_out(const Use& use, const Flow& flow, const Lag& lag) {
    const double spare = use.spare;
    const double cushion = std::min(cushion_slides * use.slide, cushion_part_max * spare);
    const bool is_lent = use.loans_are_quick && use.pace != Pace::one_of_few;
    double aim = std::min(spare - cushion, is_lent ? for_lender(use, flow) : for_stocks(use, flow));
    double most = spare;
    if (lag.lateness() > 0 && use.pace != Pace::slow) {
        const auto bearing = [&](double swing) {
            return std::max(late_part_min * spare, spare - swing * (use.used + use.beside)) /
                   (1 + swing);
        };
        const double stocks = flow.large > 0 ? needed_orders * flow.large * use.gateways : spare;
        const double working = working_amount(flow) + wanted_use_part * use.used;
        const double needed = is_lent ? working : std::max(stocks, working);
        most = bearing(lag.swing());
        aim = std::min({aim, most, std::max(needed, bearing(crash_swing * lag.lateness()))});
    }
    return {std::min({yielding_to_terms(aim, use, flow), most, spare - cushion}), most, cushion};
}

Terms restated(Terms told, const Amounts& amounts, const Lag& lag) {
    const double left = std::max(amounts.left, 0.0);
    const Spares& usual = spares_for(amounts.pace);
    const bool is_pressed = left < usual.swings_min * lag.swing() * amounts.unlisted;
    const Spares& spares = is_pressed ? tight : usual;
    const double allowance = left / spares.allowance;
    const double least = std::max(allowance_stretch_min * (amounts.gross + amounts.unlisted),
                                  allowance_orders_min * amounts.large_order);
    // Fills take from this while a gateway is cut off, as its sheet stays as it was.
    const double for_fills = (amounts.pace == Pace::one_of_few ? 1 : many_fills_part) *
                             (1 - lag.lateness()) *
                             std::min(amounts.listed_lately, amounts.unlisted);
    const Terms fresh{Coarse::below(allowance >= least * (1 - lag.lateness()) ? allowance : 0),
                      Coarse::above(amounts.gross * spares.gross),
                      Coarse::above(amounts.vega * loose.allowance),
                      Coarse::above(amounts.unlisted * spares.unlisted + for_fills)};
    const bool is_far_off = fresh.allowance.value() > spares.far_off * told.allowance.value() ||
                            2 * fresh.gross.value() < told.gross.value() ||
                            2 * fresh.vega.value() < told.vega.value() ||
                            spares.far_off * fresh.unlisted.value() < told.unlisted.value();
    Terms next = told;
    if (is_far_off && amounts.age > spares.rest) {
        next.allowance = std::max(told.allowance, fresh.allowance);
        next.gross = std::min(told.gross, fresh.gross);
        next.vega = std::min(told.vega, fresh.vega);
        next.unlisted = std::min(told.unlisted, fresh.unlisted);
    }
    if (told.allowance.value() * spares.allowance_min > left) next.allowance = fresh.allowance;
    if (told.gross.value() < amounts.gross) next.gross = fresh.gross;
    if (told.vega.value() < amounts.vega) next.vega = fresh.vega;
    if (told.unlisted.value() < amounts.unlisted) next.unlisted = fresh.unlisted;
    return next;
}

}  // namespace headroom::ledger
