#include "protocol/revision.h"

namespace headroom {
namespace {

Result<> check_change(const Reference& reference, const Revised& change) {
    if (!reference.is_listed(change.instrument)) {
        return failure("there is no instrument {}", raw(change.instrument));
    }
    const std::string_view symbol = reference.symbol(change.instrument);
    const Contract& before = reference.contract(change.instrument);
    const Contract& after = change.contract;
    if (after.kind != before.kind || after.underlying != before.underlying ||
        after.on_future != before.on_future) {
        return failure("the kind and underlying of '{}' can't change", symbol);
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

// Symbols may change hands, so only the outcome must be free of twins.
Result<> relabel(Reference& reference, const std::vector<Label>& labels) {
    std::map<std::string_view, std::optional<InstrumentId>> holders;
    for (const Label& each : labels) {
        if (!holders.emplace(each.symbol, reference.find_instrument(each.symbol)).second) {
            return failure("the symbol '{}' is given twice", each.symbol);
        }
    }
    for (const auto& [id, symbol, sector] : labels) {
        if (auto done = reference.relabel(id, symbol, sector); !done) return done;
        if (!reference.contract(id).is_option()) reference.number_sector(sector);
    }
    for (const auto& [symbol, holder] : holders) {
        if (!holder || reference.instrument(*holder).symbol != symbol) continue;
        if (reference.find_instrument(symbol) != holder) {
            return failure("the symbol '{}' exists already", symbol);
        }
    }
    return {};
}

Result<> restate(Reference& reference, std::vector<RestatedAccount> accounts) {
    for (RestatedAccount& each : accounts) {
        if (raw(each.id) >= reference.extent().accounts || each.kind > AccountKind::house) {
            return failure("account {} or its kind is unknown", raw(each.id));
        }
        each.edition = reference.edition();
        const std::string present(reference.account_name(each.id));
        if (each.name.empty() || each.name == present) {
            each.name = present;
        } else if (auto valid = reference.check_new({each.name, each.desk}); !valid) {
            return valid;
        }
        each.generation = reference.generation_at(each.id);
        reference.take({each});
    }
    return {};
}

Result<> reassign(Reference& reference, const std::vector<Reassignment>& reassignments) {
    for (const Reassignment& each : reassignments) {
        if (!reference.is_current(each.former) || each.generation() >= account_generations_max) {
            return failure("account {} can't give its place back", raw(each.former));
        }
        const Account& next = each.account;
        if (auto valid = reference.check_new(next); !valid) return valid;
        reference.take({{each.place(), reference.edition(), next.desk, next.kind,
                         next.cancel_on_deficit, next.name, each.generation()}});
    }
    return {};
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
    const auto is_option = [&](const Departed& each) {
        return reference.contract(each.id).is_option();
    };
    if (std::ranges::all_of(revision.departures, is_option)) return {};
    for (const InstrumentId id : reference.ids_beyond({})) {
        if (!reference.is_listed(id) || reference.is_listed(reference.contract(id).underlying))
            continue;
        return failure("'{}' would outlast its underlying", reference.symbol(id));
    }
    return {};
}

}  // namespace

std::optional<Price> price_among(std::span<const UnderlyingPrice> prices, InstrumentId id) {
    const auto found = std::ranges::lower_bound(prices, id, {}, &UnderlyingPrice::underlying);
    if (found == prices.end() || found->underlying != id) return std::nullopt;
    return found->price;
}

bool is_near(Price one, Price other) {
    return to_double(std::max(one, other)) <= 1.15 * to_double(std::min(one, other));
}

bool halves_or_doubles(Price from, Price to) {
    return to_double(std::max(from, to)) >= 1.9 * to_double(std::min(from, to));
}

// Few stocks halve or double in one step, and 3:2 is the only common split that is smaller.
bool looks_like_split(Price from, Price to) {
    const double factor = to_double(std::max(from, to)) / to_double(std::min(from, to));
    return halves_or_doubles(from, to) || std::abs(factor - 1.5) < 0.03;
}

bool leaves_superseded(const Contract& stock, Price price) {
    const auto distance = [&](Price other) {
        return std::abs(other.micros - stock.superseded_price().micros);
    };
    return price != stock.opening_price && 4 * distance(price) >= distance(stock.opening_price);
}

AwaitedPrice awaiting(InstrumentId stock, Price before, Price after) {
    return {.underlying = stock,
            .is_below = after < before ? 1U : 0U,
            .border = price_near(std::sqrt(to_double(before) * to_double(after)))};
}

bool Revision::is_correction() const {
    const std::size_t count = adjustments.size() + closed.size() + reopened.size();
    return era >= Era::v4 && count != 0 && count <= corrected_max && !changes_terms() &&
           labels.empty() && instruments.empty() && accounts.empty() && splits.empty() &&
           settlements.empty() && awaited.empty() && departures.empty() && days == 0 &&
           date == Date::unknown;
}

std::vector<InstrumentId> Revision::split_underlyings(const Reference& after) const {
    std::vector<InstrumentId> all;
    all.reserve(splits.size() + awaited.size());
    for (const Split& each : splits) all.push_back(after.contract(each.instrument).underlying);
    for (const AwaitedPrice& each : awaited) {
        if (!each.is_first()) all.push_back(each.underlying);
    }
    return all;
}

std::vector<AccountId> Revision::corrected() const {
    std::vector<AccountId> all = closed;
    all.insert(all.end(), reopened.begin(), reopened.end());
    for (const Adjustment& each : adjustments) all.push_back(each.account);
    return all;
}

Result<> check_correction(const Reference& reference, const Revision& correction) {
    return check_books(reference, correction);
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
    if (auto done = relabel(reference, revision.labels); !done) return tl::unexpected(done.error());
    for (const Instrument& instrument : revision.instruments) {
        if (const auto id = reference.add(instrument); !id) return tl::unexpected(id.error());
    }
    for (const Revised& change : revision.contracts) {
        if (auto valid = check_change(reference, change); !valid) {
            return tl::unexpected(valid.error());
        }
        next.contracts.push_back({change.instrument, next.number, change.contract});
        if (change.contract.is_option()) continue;
        next.contracts.back().contract.sector =
            reference.number_sector(reference.instrument(change.instrument).sector);
    }
    if (revision.makes_edition()) reference.take(next, revision.days, revision.extent);
    for (const Account& account : revision.accounts) {
        const auto id = reference.add(without_positions(account));
        if (!id) return tl::unexpected(id.error());
    }
    return check_books(reference, revision)
        .and_then([&] { return restate(reference, revision.restated); })
        .and_then([&] { return reassign(reference, revision.reassignments); })
        .and_then([&] { return depart(reference, revision); })
        .map([&] { return std::move(reference); });
}

}  // namespace headroom
