#include "ledger/prices/blind_spots.h"

#include "protocol/exchange.h"

namespace headroom::ledger {

bool BlindSpots::on_tick(Instant now, bool exchanges_heard) {
    const model::Underlyings& underlyings = marks_.underlyings();
    if (!newer_ || now - newer_at_ > std::max(sessions_.silence_max(), drop_silence_max)) {
        older_ = std::exchange(
            newer_, std::make_shared<const model::Underlyings::Snapshot>(underlyings.snapshot()));
        if (!older_) older_ = newer_;
        newer_at_ = now;
    }
    const auto is_silent = [&](Seat seat) {
        const Session& session = sessions_.all()[seat];
        const Stage stage = books_.holders()[seat].stage;
        return stage != Stage::vacant &&
               (stage != Stage::live || now - session.heard_at >= sessions_.silence_max());
    };
    std::erase_if(gateways_, [&](const Spot& spot) { return !is_silent(spot.seat); });
    bool grew = !exchanges_heard && !exchanges_.since;
    if (grew || exchanges_heard) exchanges_ = {.since = grew ? older_ : nullptr};
    for (Seat seat = 0; seat < sessions_.all().size(); ++seat) {
        if (!is_silent(seat) || std::ranges::count(gateways_, seat, &Spot::seat) != 0) continue;
        gateways_.push_back({seat, older_});
        grew = true;
    }
    if (std::exchange(version_, marks_.version()) == marks_.version() && !grew) return false;

    // Those that fell silent together are neighbours, and share their snapshot.
    const Spot* last = nullptr;
    for (Spot& spot : gateways_) {
        const bool shares = last != nullptr && last->since == spot.since;
        spot.stretch = shares ? last->stretch : underlyings.stretch_since(*spot.since);
        last = &spot;
    }
    if (exchanges_.since) exchanges_.stretch = underlyings.stretch_since(*exchanges_.since);
    return grew;
}

double BlindSpots::stretch_max() const {
    double most = exchanges_.stretch;
    for (const Spot& spot : gateways_) most = std::max(most, spot.stretch);
    return most;
}

BlindSpots::Unseen BlindSpots::of(const AccountBook& book, const Allocation& allocation) const {
    Unseen unseen;
    const auto add = [&](const Spot& spot, double held) {
        unseen.held += held;
        if (held > 0) unseen.rise += held * spot.stretch;
    };
    // One that this leader has never heard from may hold all of the weight.
    double weight_left = 1;
    for (const Spot& spot : gateways_) {
        const double weight = std::min(allocation.weight_of(spot.seat).value_or(1), weight_left);
        weight_left -= weight;
        add(spot, to_double(book.stake_of(spot.seat).claim()) +
                      weight * book.slack_lent.step * Slack::steps_max);
    }
    if (exchanges_.since) add(exchanges_, to_double(book.in_transit));
    return unseen;
}

}  // namespace headroom::ledger
