#include "operate/plan.h"

#include "client/names.h"
#include "model/pricing.h"
#include "model/run.h"
#include "model/underlyings.h"

namespace headroom::operate {
namespace {

// A change may be the sum of these three. See journal/false-money-at-night.md.
constexpr double part_of_equity = 0.05;
constexpr double part_of_gross = 0.001;
constexpr double small_amount = 100;

constexpr std::string_view other_ways =
    "bring the account with a load, or import it with no positions and book those with `correct`";

// Shares that are delivered either way come at the strike.
bool ends_alike(const Contract& ended, const Contract& underlying, Price one, Price other) {
    const double by_one = lot_value(ended, one);
    const double by_other = lot_value(ended, other);
    const bool delivers = ended.is_option() && !ended.pays_cash && !underlying.pays_cash;
    return delivers ? (by_one > 0) == (by_other > 0) : by_one == by_other;
}

std::string unproved_close(InstrumentId id, const Reference& reference, const Market& market) {
    return fmt::format(
        "'{}' closed at {} just after {:.6g}, which may be a bad print; `confirm-prices` it if the "
        "move is real",
        reference.symbol(id), client::decimal_of(market.closes[index_of(id)].micros),
        to_double(market.before_closes.at(id)));
}

}  // namespace

Market::Market(const Reference& reference, const ShardView& view)
    : heard(view.prices),
      closes(reference.opening_prices()),
      jumped_closes(view.doubted_closes.begin(), view.doubted_closes.end()),
      outlived(view.outlived.begin(), view.outlived.end()),
      before_jumps(view.before_jumps),
      is_fresh(view.prices_fresh != 0),
      has_closes(view.has_closes != 0) {
    const std::vector<Price> openings = closes;
    heard.resize(closes.size());
    for (const UnderlyingPrice& each : view.closes)
        closes.at(index_of(each.underlying)) = each.price;
    for (const UnderlyingPrice& each : view.at_close) {
        if (each.price == unknown_at_close) unseen_closes.insert(each.underlying);
    }
    for (const UnderlyingPrice& each : view.before_closes)
        before_closes[each.underlying] = each.price;
    believed = heard;
    // A ledger that has heard no price since it started has the opening price.
    for (std::size_t index = 0; index < heard.size() && !is_fresh; ++index) {
        if (heard[index] == openings[index]) believed[index] = closes[index];
    }
    for (const AwaitedPrice& each : view.awaited) {
        awaited.insert(each.underlying);
        const Price close = closes.at(index_of(each.underlying));
        believed[index_of(each.underlying)] = close;
        if (each.is_met_by(close) || close <= Price{}) continue;
        doubted_closes.insert(each.underlying);
        // The border is the geometric mean of the prices on the two sides of the step.
        believed[index_of(each.underlying)] =
            price_near(std::pow(to_double(each.border), 2) / to_double(close));
    }
}

Market Market::without_jumps() && {
    for (const auto& [id, padding, figure] : before_jumps) {
        heard.at(index_of(id)) = believed.at(index_of(id)) = figure;
    }
    return std::move(*this);
}

double Market::value_of_lot(InstrumentId id, const Contract& contract) const {
    return lot_value(model::at_tick(contract, heard[index_of(id)]),
                     believed[index_of(contract.underlying)]);
}

void Firm::take(const Recent& recent) {
    split_tonight = recent.split_tonight;
    renamed = {recent.renamed.begin(), recent.renamed.end()};
    night_days = recent.night_days;
    had_undated_load = recent.had_undated_load;
    traded_since = recent.traded_since;
    resumes = std::ranges::any_of(recent.unfinished, [&](const Unfinished& each) {
        return each.is_load() && each.files == files && each.is_undisturbed != 0;
    });
}

void change_contract(Plan& plan, const std::string& symbol, InstrumentId id, const Contract& before,
                     const Contract& after) {
    std::vector<std::string> parts;
    const auto note = [&](std::string_view name, double from, double to) {
        if (from != to) parts.push_back(fmt::format("{} {:.12g} -> {:.12g}", name, from, to));
    };
    note("multiplier", before.multiplier, after.multiplier);
    if (!before.is_option() && before.opening_price != after.opening_price) {
        parts.push_back(fmt::format("price {} -> {}",
                                    client::decimal_of(before.opening_price.micros),
                                    client::decimal_of(after.opening_price.micros)));
    }
    note("scan_range", before.scan_range, after.scan_range);
    note(before.is_option() ? "strike" : "superseded feed price", before.strike, after.strike);
    if (before.delivered_part() != after.delivered_part()) {
        note("deliverable", in_delivered_units(before).multiplier,
             in_delivered_units(after).multiplier);
    }
    if (before.pays_cash != after.pays_cash) {
        parts.emplace_back(after.pays_cash ? "settles in cash" : "is delivered");
    }
    if (before.has_last_day != after.has_last_day) parts.emplace_back("has an expiry");
    if (before.month_number != after.month_number) parts.emplace_back("a new contract_month");
    if (after.settles_at_open && !before.settles_at_open) parts.emplace_back("settles at the open");
    if (after.settles_at_close && !before.settles_at_close)
        parts.emplace_back("settles at the close");
    note("carry_rate", Contract::carry_unit * before.carry_rate,
         Contract::carry_unit * after.carry_rate);
    note("carry_yield", Contract::carry_unit * before.carry_yield,
         Contract::carry_unit * after.carry_yield);
    note("tick", to_double(one_tick(before.tick)), to_double(one_tick(after.tick)));
    note("market_collar", collar_of(before.market_collar, 0), collar_of(after.market_collar, 0));
    note("expiry_days", before.expiry_days, after.expiry_days);
    // See displace_feeds_volatility().
    if (after.volatility > 0 && after.volatility == std::nextafter(before.volatility, 0.0)) {
        parts.push_back(fmt::format("volatility {:.12g} in place of the feed's", after.volatility));
    } else {
        note("volatility", before.volatility, after.volatility);
    }
    if (before.retired != after.retired) {
        parts.emplace_back(after.retired != 0 ? "stops trading" : "trades again");
    }
    const Contract next = model::with_floor_of(before, after);
    if (before == next) return;
    plan.revision.contracts.push_back({.instrument = id, .contract = next});
    if (!parts.empty())
        plan.differences.push_back(fmt::format("{}: {}", symbol, fmt::join(parts, ", ")));
}

void displace_feeds_volatility(const Market& market, InstrumentId id, const Contract& before,
                               Contract& after) {
    const double in_force = model::volatility_of(before, market.heard[index_of(id)]);
    if (after.retired == 0 && after.volatility == before.volatility &&
        price_near(in_force) != price_near(after.volatility)) {
        after.volatility = std::nextafter(after.volatility, 0.0);
    }
}

void expire(Plan& plan, const Reference& before, const Reference& after,
            std::span<const Price> prices, std::set<InstrumentId> underlyings) {
    for (const InstrumentId id : before.ids_beyond({})) {
        if (before.contract(id).retired != 0 || after.contract(id).retired == 0) continue;
        const InstrumentId underlying = after.contract(id).underlying;
        if (awaits_settlement(after.contract(id))) {
            plan.differences.push_back(fmt::format("{}: expires, and its holders wait for `expire`",
                                                   after.instrument(id).symbol));
            continue;
        }
        underlyings.insert(underlying);
        plan.differences.push_back(
            fmt::format("{}: expires with {} at {}", after.instrument(id).symbol,
                        after.instrument(underlying).symbol,
                        client::decimal_of(prices[index_of(underlying)].micros)));
    }
    for (const InstrumentId id : underlyings) {
        plan.revision.settlements.push_back({.underlying = id, .price = prices[index_of(id)]});
        // The books would pass this on to its options, but it only says how the future itself ends.
        if (Contract future = after.contract(id);
            future.kind == InstrumentKind::future && future.pays_cash) {
            future.pays_cash = false;
            plan.revision.contracts.push_back({.instrument = id, .contract = future});
        }
    }
}

void age_by_own_days(Plan& plan, const Reference& reference) {
    std::map<InstrumentId, Contract> revised;
    for (const Revised& each : plan.revision.contracts) {
        if (plan.own_days.contains(each.instrument)) revised[each.instrument] = each.contract;
    }
    for (const auto& [id, days] : plan.own_days) {
        const Contract today = aged(reference.contract(id), days);
        Contract contract = revised.contains(id) ? revised.at(id) : today;
        contract.expiry_days = today.expiry_days;
        contract.retired = today.retired;
        plan.revision.contracts.push_back({.instrument = id, .contract = contract});
    }
}

void mark_split_settlements(Revision& revision, const Reference& reference,
                            const std::vector<std::string>& split_tonight) {
    for (UnderlyingPrice& each : revision.settlements) {
        if (reference.is_listed(each.underlying) &&
            std::ranges::count(split_tonight, reference.symbol(each.underlying)) != 0) {
            each.padding = Revision::has_split;
        }
    }
}

void keep_superseded_prices(Revision& revision, const Reference& reference,
                            const std::set<InstrumentId>& outlived) {
    std::set<InstrumentId> revised;
    for (const Revised& each : revision.contracts) {
        if (!each.contract.is_option()) revised.insert(each.instrument);
    }
    for (const InstrumentId id : reference.underlyings()) {
        const Contract& last = reference.contract(id);
        Contract next = aged(last, revision.days);
        if (next.superseded_price() == last.superseded_price() || next.retired != 0 ||
            outlived.contains(id) || revised.contains(id)) {
            continue;
        }
        next.strike = last.strike;
        revision.contracts.push_back({.instrument = id, .contract = next});
    }
}

Result<Price> closing_figure(InstrumentId id, const Reference& all, const ShardView& view,
                             const Market& market) {
    const std::string& symbol = all.instrument(id).symbol;
    const std::optional<Price> noted = price_among(view.at_close, id);
    if (noted == unknown_at_close) {
        return failure("{}, whose last close the ledger did not see; {}", symbol, other_ways);
    }
    if (!all.contract(id).is_option()) return noted.value_or(market.closes[index_of(id)]);
    if (noted != Price{}) return noted.value_or(Price{});
    // It was in doubt at the close. Once the market moves again, nothing shows how that ended.
    if (view.day_closed == 0) {
        return failure("{}, whose volatility was in doubt at the last close; {}", symbol,
                       other_ways);
    }
    if (!price_among(view.before_jumps, id)) return market.heard[index_of(id)];
    return failure(
        "{}, whose volatility may be a bad print; wait for gain_wait, or `unrestrict` it if the "
        "move is real",
        symbol);
}

Result<> check_close(InstrumentId underlying, const Reference& reference, const Market& market) {
    if (!market.jumped_closes.contains(underlying)) return {};
    return failure(
        "'{}' closed at {}, which may be a bad print; wait until that has lasted for gain_wait or "
        "the feed has corrected it, or `unrestrict` it if the move is real",
        reference.instrument(underlying).symbol,
        client::decimal_of(market.closes[index_of(underlying)].micros));
}

Result<> check_settlements(const Plan& plan, const Reference& reference, const Market& market) {
    for (const auto& [id, padding, price] : plan.revision.settlements) {
        if (price != market.closes[index_of(id)]) continue;
        if (!market.doubted_closes.contains(id)) {
            if (auto lasted = check_close(id, reference, market); !lasted) return lasted;
            continue;
        }
        return failure(
            "options on '{}' expire, but it closed at {} as if it had split; enter the `split`, "
            "or `unrestrict` it if the move is real",
            reference.instrument(id).symbol, client::decimal_of(price.micros));
    }
    return {};
}

Result<> check_close_step(InstrumentId underlying, const Reference& reference, const Market& market,
                          bool is_day_open) {
    const auto left = market.before_closes.find(underlying);
    if (left == market.before_closes.end()) return {};
    // The next day's trading bears it out.
    const auto from = [&](Price other) {
        return std::abs(market.heard[index_of(underlying)].micros - other.micros);
    };
    if (is_day_open && market.is_fresh &&
        from(market.closes[index_of(underlying)]) < from(left->second))
        return {};
    return failure("{}; or else {}", unproved_close(underlying, reference, market), other_ways);
}

Result<> check_ending_closes(std::span<const Position> positions, const Reference& before,
                             const Reference& after, const Market& market) {
    for (const Position& each : positions) {
        if (!before.is_listed(each.instrument)) continue;
        const Contract& contract = before.contract(each.instrument);
        const Contract& ended = after.contract(each.instrument);
        if (contract.retired != 0 || ended.retired == 0 || awaits_settlement(ended)) continue;
        const InstrumentId id = contract.underlying;
        if (const auto left = market.before_closes.find(id);
            left != market.before_closes.end() &&
            !ends_alike(ended, after.contract(id), market.closes[index_of(id)], left->second)) {
            return failure(
                "'{}' is held and expires, but {}, or `load` files that have the true close, even "
                "with no accounts",
                before.symbol(each.instrument), unproved_close(id, before, market));
        }
        if (!market.unseen_closes.contains(id)) continue;
        return failure(
            "'{}' is held and expires, but the ledger did not see the close of '{}'; `load` files "
            "that have that price, even with no accounts",
            before.instrument(each.instrument).symbol,
            before.instrument(contract.underlying).symbol);
    }
    return {};
}

void check_expiries_at(Plan& plan, const Firm& firm, InstrumentId stock, Price close,
                       Price stated) {
    const Date today = firm.reference.date();
    const std::int32_t night = today == Date::unknown ? 1 : next_weekday(today) - today;
    const auto ends_otherwise = [&](const Position& each) {
        const Contract& option = firm.reference.contract(each.instrument);
        const Contract ended = aged(option, static_cast<std::uint32_t>(night));
        if (option.underlying != stock || option.retired != 0 || ended.retired == 0) return false;
        return !ends_alike(ended, firm.reference.contract(stock), close, stated);
    };
    for (const AccountDetail& book : firm.books) {
        const auto found = std::ranges::find_if(book.positions, ends_otherwise);
        if (found == book.positions.end()) continue;
        plan.objections.push_back(fmt::format(
            "{}: it would expire tonight at {}, but the close was {}; give that as the price",
            firm.reference.symbol(found->instrument), client::decimal_of(stated.micros),
            client::decimal_of(close.micros)));
        return;
    }
}

std::string unused_root(const Reference& reference, InstrumentId stock) {
    std::set<std::string_view> used;
    for (const InstrumentId id : reference.ids_beyond({})) {
        const Contract& contract = reference.contract(id);
        if (contract.has_own_root && contract.retired == 0) used.insert(reference.root_of(id));
    }
    for (int number = 1;; ++number) {
        std::string root = fmt::format("{}{}", reference.instrument(stock).symbol, number);
        if (!used.contains(root)) return root;
    }
}

double lot_value(const Contract& contract, Price underlying_price) {
    if (!contract.is_option() || contract.retired == 0) {
        return contract.multiplier * model::value_of(contract, underlying_price);
    }
    const double gain = contract.delivered_part() * to_double(underlying_price) - contract.strike;
    return contract.multiplier *
           std::max(0.0, contract.kind == InstrumentKind::call ? gain : -gain);
}

// An adapter that stops an account says itself whether it has anything yet to book.
void check_held_fills(Plan& plan, const Reference& reference,
                      std::span<const AccountDetail> books) {
    for (const AccountDetail& book : books) {
        const std::uint32_t held = book.row.held_fills - book.adapters_stops;
        if (held == 0) continue;
        plan.objections.push_back(
            fmt::format("{}: {} fills are held, and would be booked on top of this",
                        std::string(reference.account_name(book.row.account)), held));
    }
}

bool is_jump(Worth before, double change) {
    const double usual =
        part_of_equity * std::abs(before.equity) + part_of_gross * before.gross + small_amount;
    return !(std::abs(change) <= usual);
}

void check_jump(Plan& plan, const std::string& account, Worth before, double change) {
    if (!is_jump(before, change)) return;
    plan.objections.push_back(
        fmt::format("{}: equity would go from {:.2f} to {:.2f}, which no trade, deposit or price "
                    "explains",
                    account, before.equity, before.equity + change));
}

}  // namespace headroom::operate
