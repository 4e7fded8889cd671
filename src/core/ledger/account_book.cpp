#include "ledger/account_book.h"

namespace headroom::ledger {
namespace {

std::vector<Lot>::iterator place_of(std::vector<Lot>& lots, const Lot& lot) {
    return std::partition_point(lots.begin(), lots.end(), [&](const Lot& each) {
        return std::tie(each.instrument, each.side) < std::tie(lot.instrument, lot.side);
    });
}

bool is_same(const Lot& a, const Lot& b) {
    return a.instrument == b.instrument && a.side == b.side;
}

}  // namespace

void add_to_lots(std::vector<Lot>& lots, const Lot& added) {
    const auto place = place_of(lots, added);
    if (place == lots.end() || !is_same(*place, added)) {
        lots.insert(place, added);
        return;
    }
    place->quantity += added.quantity;
    place->cost += added.cost;
    place->charged += added.charged;
}

void take_from_lots(std::vector<Lot>& lots, const Lot& taken) {
    const auto place = place_of(lots, taken);
    if (place == lots.end() || !is_same(*place, taken)) return;
    if (place->quantity <= taken.quantity) {
        lots.erase(place);
        return;
    }
    const double kept =
        1 - static_cast<double>(taken.quantity) / static_cast<double>(place->quantity);
    place->quantity -= taken.quantity;
    place->cost *= kept;
    place->charged *= kept;
}

Quantity closable_of(const model::Outcome& outcome, const ClosingKey& key) {
    for (const Position& part : outcome.closable) {
        if (part.instrument != key.instrument) continue;
        return std::max<Quantity>(0, -signed_quantity(key.side, part.quantity));
    }
    return 0;
}

Stake& AccountBook::stake(Seat seat) {
    if (seat >= stakes.size()) stakes.resize(seat + 1);
    return stakes[seat];
}

ClosingStake& AccountBook::closing_stake(const ClosingKey& key, Incarnation incarnation) {
    for (ClosingStake& each : closings) {
        if (each.key == key && each.incarnation == incarnation) return each;
    }
    return closings.emplace_back(ClosingStake{.key = key, .incarnation = incarnation});
}

void AccountBook::add_position(InstrumentId instrument, Quantity quantity) {
    auto place =
        std::partition_point(positions.begin(), positions.end(),
                             [&](const Position& each) { return each.instrument < instrument; });
    if (place == positions.end() || place->instrument != instrument) {
        place = positions.insert(place, {.instrument = instrument});
    }
    place->quantity += quantity;
    if (place->quantity == 0) positions.erase(place);
}

void AccountBook::start_run() {
    ++run_started;
    snapshot_cash = cash;
    transfers_since_snapshot = {};
    unabsorbed_in_snapshot = unabsorbed = capped(unabsorbed);
    own.start_run();
    for (Stake& each : stakes) each.spent.start_run();
    for (ClosingStake& each : closings) each.spent.start_run();
    for (const Lot& lot : fresh_lots) add_to_lots(snapshot_lots, lot);
    fresh_lots.clear();
}

void AccountBook::absorb() {
    transfers_since_run = transfers_since_snapshot;
    unabsorbed -= std::exchange(unabsorbed_in_snapshot, Money{});
    own.absorb();
    for (Stake& each : stakes) {
        // Only fills beyond what was approved can take this below zero.
        const Money absorbed = std::min(each.spent.absorb(), leased + money_max);
        each.held -= absorbed;
        leased -= absorbed;
    }
    for (ClosingStake& each : closings) each.absorbed += each.spent.absorb();
    std::erase_if(closings, [](const ClosingStake& each) {
        return each.incarnation == Incarnation{} && each.held() == 0;
    });
    snapshot_lots = {};
}

void AccountBook::adopt(Seat seat, Incarnation incarnation) {
    if (seat < stakes.size()) {
        const Stake ended = std::exchange(stakes[seat], Stake{});
        leased -= ended.held;
        own.take_over(ended.spent);
    }
    const auto is_theirs = [&](const ClosingStake& each) {
        return each.incarnation == incarnation;
    };
    std::vector<ClosingStake> ended;
    std::copy_if(closings.begin(), closings.end(), std::back_inserter(ended), is_theirs);
    std::erase_if(closings, is_theirs);
    for (const ClosingStake& each : ended) closing_stake(each.key, {}).spent.take_over(each.spent);
}

}  // namespace headroom::ledger
