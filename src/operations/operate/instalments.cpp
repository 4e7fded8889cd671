#include "operate/instalments.h"

#include "ledger/command_size.h"
#include "model/run.h"

namespace headroom::operate {
namespace {

bool changes_only_risk_terms(const Contract& before, Contract after) {
    after.volatility = before.volatility;
    after.scan_range = before.scan_range;
    after.kept_floor = before.kept_floor;
    return before.is_option() && after == before;
}

// Leaves those underlyings at their old ranges, and gives their contracts with the new.
std::vector<Revised> take_scan_ranges(Revision& first, const Reference& before,
                                      const Reference& after,
                                      const std::vector<bool>& has_later_options) {
    std::vector<Revised> taken;
    for (auto& [id, padding, contract] : first.contracts) {
        if (!has_later_options[index_of(id)] ||
            contract.scan_range == before.contract(id).scan_range)
            continue;
        contract.scan_range = before.contract(id).scan_range;
        taken.push_back({.instrument = id, .contract = after.contract(id)});
    }
    return taken;
}

// A shard turns a new account's equity into cash before it takes the next part.
Result<> restate_new_accounts(Revision& first, const Reference& before, const Reference& after) {
    if (first.accounts.empty()) return {};
    return revise(before, first).map([&](const Reference& between) {
        for (Account& each : first.accounts)
            each.equity += model::opening_cash(after, each) - model::opening_cash(between, each);
    });
}

}  // namespace

Result<std::vector<Revision>> take_instalments(Revision& revision, const Reference& before,
                                               std::size_t bytes_max) {
    std::vector<Revision> later;
    if (wire::encode(revision).size() <= bytes_max) return later;
    const auto after = revise(before, revision);
    if (!after) return tl::unexpected(after.error());
    const auto trades = [&](const auto& each) {
        return after->contract(each.instrument).retired == 0;
    };
    std::size_t bytes_left = 0;
    const auto with_room_for = [&](std::size_t bytes) -> Revision& {
        if (bytes > bytes_left) {
            later.push_back({.extent = after->extent(), .starts_day = revision.starts_day});
            bytes_left = std::max(bytes, bytes_max);
        }
        bytes_left -= bytes;
        return later.back();
    };

    std::vector<std::uint8_t> mentions(after->extent().instruments);
    for (const Revised& each : revision.contracts) ++mentions[index_of(each.instrument)];
    std::vector<bool> has_later_options(mentions.size());
    for (const Revised& each : std::exchange(revision.contracts, {})) {
        const InstrumentId id = each.instrument;
        const bool can_wait =
            mentions[index_of(id)] == 1 && before.is_listed(id) && trades(each) &&
            changes_only_risk_terms(aged(before.contract(id), revision.days), each.contract);
        (can_wait ? with_room_for(sizeof each) : revision).contracts.push_back(each);
        if (can_wait) has_later_options[index_of(each.contract.underlying)] = true;
    }
    for (const Revised& each : take_scan_ranges(revision, before, *after, has_later_options))
        with_room_for(sizeof each).contracts.push_back(each);
    if (auto done = restate_new_accounts(revision, before, *after); !done)
        return tl::unexpected(done.error());
    for (Adjustment& each : std::exchange(revision.adjustments, {})) {
        const bool can_wait =
            revision.starts_day != 0 && std::ranges::all_of(each.positions, trades);
        Revision& part = can_wait ? with_room_for(wire::encode(each).size()) : revision;
        part.adjustments.push_back(std::move(each));
    }
    if (const std::size_t left = wire::encode(revision).size(); left > ledger::command_bytes_max) {
        return failure(
            "its new listings and accounts, new names and expiring positions take {} bytes, and "
            "one command may hold at most {}; `import` some of the new ones first",
            left, ledger::command_bytes_max);
    }
    std::uint32_t edition = revision.edition + (revision.makes_edition() ? 1 : 0);
    for (Revision& each : later) {
        each.edition = edition++;
        each.commands_seen = revision.commands_seen;
    }
    return later;
}

}  // namespace headroom::operate
