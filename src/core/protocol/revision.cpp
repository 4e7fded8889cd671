#include "protocol/revision.h"

namespace headroom {
namespace {

Result<> check_change(const Reference& reference, const Revised& change) {
    if (!reference.is_listed(change.instrument)) {
        return failure("there is no instrument {}", raw(change.instrument));
    }
    const std::string& symbol = reference.instrument(change.instrument).symbol;
    const Contract& before = reference.contract(change.instrument);
    const Contract& after = change.contract;
    if (after.kind != before.kind || after.underlying != before.underlying ||
        after.sector != before.sector || after.on_future != before.on_future) {
        return failure("the kind, underlying and sector of '{}' can't change", symbol);
    }
    if (after.exchange_number != before.exchange_number) {
        return failure("the exchange_node of '{}' can't change", symbol);
    }
    if (after.opening_price == market_price) return failure("'{}' has no price", symbol);
    if (auto valid = check_contract(after); !valid) {
        return failure("'{}': {}", symbol, valid.error());
    }
    return {};
}

Result<> check_books(const Reference& reference, const Revision& revision) {
    const auto is_account = [&](AccountId id) { return raw(id) < revision.extent.accounts; };
    const auto is_listed = [&](InstrumentId id) { return reference.is_listed(id); };
    const auto is_underlying = [&](const auto& each) {
        return is_listed(each.underlying) && !reference.contract(each.underlying).is_option();
    };
    const auto is_split = [&](const Split& split) {
        return is_listed(split.instrument) && std::min(split.after, split.before) > 0 &&
               std::max(split.after, split.before) <= split_ratio_max;
    };
    const auto is_position = [&](const Position& each) {
        return is_listed(each.instrument) && each.quantity <= 2 * adjusted_quantity_max &&
               each.quantity >= -2 * adjusted_quantity_max;
    };
    const auto is_adjustment = [&](const Adjustment& each) {
        return is_account(each.account) && std::ranges::all_of(each.positions, is_position);
    };
    using std::ranges::all_of;
    if (all_of(revision.splits, is_split) && all_of(revision.adjustments, is_adjustment) &&
        all_of(revision.settlements, is_underlying) && all_of(revision.awaited, is_underlying) &&
        all_of(revision.closed, is_account) && all_of(revision.reopened, is_account) &&
        std::ranges::is_sorted(revision.settlements, {}, &UnderlyingPrice::underlying)) {
        return {};
    }
    return failure("the change names an unknown account or instrument, or a size is out of range");
}

Result<> depart(Reference& reference, const Revision& revision) {
    if (revision.departures.empty()) return {};
    for (const auto& [id, underlying, symbol] : revision.departures) {
        if (revision.starts_day == 0 || reference.find_instrument(symbol) != id ||
            reference.contract(id).retired != long_retired) {
            return failure("instrument {} can't give its place back", raw(id));
        }
        reference.vacate(id);
    }
    for (const Instrument& each : reference.instruments()) {
        if (each.symbol.empty() || reference.is_listed(each.contract.underlying)) continue;
        return failure("'{}' would outlast its underlying", each.symbol);
    }
    return {};
}

}  // namespace

Contract aged(Contract contract, std::uint32_t days) {
    if (contract.retired != 0 && days != 0) contract.retired = long_retired;
    if (contract.retired != 0) return contract;
    if (!contract.is_option()) return contract;
    if (contract.expiry_days < days) contract.retired = 1;
    contract.expiry_days = std::max(0.0, contract.expiry_days - days);
    return contract;
}

Result<Reference> revise(Reference reference, const Revision& revision) {
    if (revision.extent != reference.extent() || revision.edition != reference.edition()) {
        return failure("another change of the reference data came first; give the command again");
    }
    if (revision.starts_day == 0 && (revision.days != 0 || revision.date != Date::unknown)) {
        return failure("only the start of a day can change the date");
    }
    Edition next{.number = reference.edition() + 1,
                 .date = revision.date == Date::unknown ? reference.date() : revision.date};
    for (std::uint32_t at = 0; revision.days != 0 && at < revision.extent.instruments; ++at) {
        const InstrumentId id = reference.id_at(at);
        const Contract contract = aged(reference.contract(id), revision.days);
        if (contract != reference.contract(id))
            next.contracts.push_back({id, next.number, contract});
    }
    for (const Instrument& instrument : revision.instruments) {
        if (const auto id = reference.add(instrument); !id) return tl::unexpected(id.error());
    }
    for (const Revised& change : revision.contracts) {
        if (auto valid = check_change(reference, change); !valid) {
            return tl::unexpected(valid.error());
        }
        next.contracts.push_back({change.instrument, next.number, change.contract});
    }
    if (revision.makes_edition()) reference.take(next);
    if (reference.revised_count() > revised_contracts_max) {
        return failure("at most {} contracts may differ from their first listing",
                       revised_contracts_max);
    }
    for (const Account& account : revision.accounts) {
        const auto id = reference.add(without_positions(account));
        if (!id) return tl::unexpected(id.error());
    }
    return check_books(reference, revision)
        .and_then([&] { return depart(reference, revision); })
        .map([&] { return std::move(reference); });
}

}  // namespace headroom
