#include "operate/plans.h"

#include <thread>

#include "client/names.h"
#include "csv/reader.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

constexpr Duration ask_again_after = 20ms;
// A mistyped month or year would expire every option, and that can't be undone.
constexpr std::int32_t days_between_max = 14;
// With the longest symbols, these take under half of a command.
constexpr std::size_t departures_max = 25'000;

template <class Visit>
void for_each_on(const Reference& reference, InstrumentId underlying, const Visit& visit) {
    for (const InstrumentId id : reference.ids_beyond({})) {
        const Contract& contract = reference.contract(id);
        if (contract.underlying == underlying && contract.retired == 0) visit(id, contract);
    }
}

}  // namespace

void change_contract(Plan& plan, const std::string& symbol, InstrumentId id, const Contract& before,
                     const Contract& after) {
    std::vector<std::string> parts;
    const auto note = [&](std::string_view name, double from, double to) {
        if (from != to) parts.push_back(fmt::format("{} {} -> {}", name, from, to));
    };
    note("multiplier", before.multiplier, after.multiplier);
    if (!before.is_option() && before.opening_price != after.opening_price) {
        parts.push_back(fmt::format("price {} -> {}",
                                    client::decimal_of(before.opening_price.micros),
                                    client::decimal_of(after.opening_price.micros)));
    }
    note("scan_range", before.scan_range, after.scan_range);
    note("strike", before.strike, after.strike);
    note("expiry_days", before.expiry_days, after.expiry_days);
    note("volatility", before.volatility, after.volatility);
    if (before.retired != after.retired) {
        parts.emplace_back(after.retired != 0 ? "stops trading" : "trades again");
    }
    if (parts.empty()) return;
    plan.revision.contracts.push_back({.instrument = id, .contract = after});
    plan.differences.push_back(fmt::format("{}: {}", symbol, fmt::join(parts, ", ")));
}

AwaitedPrice awaiting(InstrumentId stock, Price before, Price after) {
    return {.underlying = stock,
            .is_below = after < before ? 1U : 0U,
            .border = price_near(std::sqrt(to_double(before) * to_double(after)))};
}

Result<Plan> Planner::begin() {
    const auto reply = session_.look({.brief = 1}, timeout_);
    if (!reply) return tl::unexpected(reply.error());
    reference_ = session_.reference();
    day_closed_ = reply->message.day_closed != 0;
    day_is_dated_ = reply->message.day_is_dated != 0;
    return Plan{.revision = {.extent = reference_->extent(), .edition = reference_->edition()}};
}

Result<std::vector<Price>> Planner::prices() {
    for (const Instant deadline = runtime::now() + timeout_; runtime::now() < deadline;) {
        auto reply = session_.look({.brief = 1, .with_market = 1}, timeout_);
        if (!reply) return tl::unexpected(reply.error());
        if (!reply->message.prices.empty()) return std::move(reply->message.prices);
        std::this_thread::sleep_for(ask_again_after);
    }
    return failure("the ledger's prices are stale; is the feed up?");
}

Result<InstrumentId> Planner::live_instrument(const std::string& symbol) const {
    const auto id = reference_->find_instrument(symbol);
    if (!id) return failure("there is no symbol '{}'", symbol);
    if (reference_->contract(*id).retired != 0) {
        return failure("'{}' has expired or is delisted", symbol);
    }
    return *id;
}

Result<AccountId> Planner::account_named(const std::string& name) const {
    const auto id = reference_->find_account(name);
    if (!id) return failure("there is no account '{}'", name);
    return *id;
}

Result<> Planner::begin_day(Plan& plan, std::optional<Date> date) {
    const Date today = reference_->date();
    Revision& revision = plan.revision;
    revision.starts_day = 1;
    if (today == Date::unknown) {
        revision.date = date.value_or(Date::unknown);
        revision.days = day_is_dated_ ? 0 : 1;
        return {};
    }
    revision.date = date.value_or(next_weekday(today));
    const std::int32_t days = revision.date - today;
    if (days < 0 || days > days_between_max) {
        return failure("the business date is {}, and the next must be from 0 to {} days later",
                       date_text(today), days_between_max);
    }
    revision.days = static_cast<std::uint32_t>(days);
    return {};
}

void Planner::expire(Plan& plan, const Reference& after, std::span<const Price> prices) const {
    std::set<InstrumentId> underlyings;
    for (const InstrumentId id : reference_->ids_beyond({})) {
        if (reference_->contract(id).retired != 0 || after.contract(id).retired == 0) continue;
        const InstrumentId underlying = after.contract(id).underlying;
        underlyings.insert(underlying);
        plan.differences.push_back(
            fmt::format("{}: expires with {} at {}", after.instrument(id).symbol,
                        after.instrument(underlying).symbol,
                        client::decimal_of(prices[index_of(underlying)].micros)));
    }
    for (const InstrumentId id : underlyings) {
        plan.revision.settlements.push_back({.underlying = id, .price = prices[index_of(id)]});
    }
}

// If a shard doesn't answer, the day starts all the same, and the next one frees them.
void Planner::free_places(Plan& plan, const Reference& stated) {
    const std::vector<InstrumentId> all = reference_->ids_beyond({});
    std::set<InstrumentId> leaving;
    for (const InstrumentId id : all) {
        if (reference_->contract(id).retired == long_retired && reference_->is_listed(id) &&
            !stated.find_instrument(reference_->instrument(id).symbol)) {
            leaving.insert(id);
        }
    }
    if (leaving.empty() || plan.revision.days == 0) return;
    const auto ours = books();
    if (!ours) return;
    for (const AccountDetail& book : *ours) {
        for (const Position& each : book.positions) leaving.erase(each.instrument);
    }
    for (const InstrumentId id : all) {
        if (reference_->is_listed(id) && !leaving.contains(id)) {
            leaving.erase(reference_->contract(id).underlying);
        }
    }
    // Options go before their underlyings, in case only some fit in the command.
    for (auto each = all.rbegin(); each != all.rend(); ++each) {
        const InstrumentId id = *each;
        if (!leaving.contains(id) || plan.revision.departures.size() == departures_max) continue;
        plan.revision.departures.push_back(
            {id, reference_->contract(id).underlying, reference_->instrument(id).symbol});
    }
}

Result<Plan> Planner::next_day(std::optional<Date> date) {
    auto plan = begin();
    if (!plan) return plan;
    const auto after =
        begin_day(*plan, date).and_then([&] { return revise(*reference_, plan->revision); });
    if (!after) return tl::unexpected(after.error());
    free_places(*plan, {});
    const auto expires = [&](const Revised& each) {
        return each.contract.retired != 0 && reference_->contract(each.instrument).retired == 0;
    };
    if (std::ranges::none_of(after->revised_since(reference_->edition()).contracts, expires)) {
        return plan;
    }
    return wait_for_rest().and_then([&] { return prices(); }).map([&](const auto& market) {
        expire(*plan, *after, market);
        return std::move(*plan);
    });
}

Result<> add_next_day(Session& session, Command& open_day, std::optional<Date> date,
                      Duration timeout) {
    Planner planner(session, timeout);
    if (auto begun = planner.begin(); !begun) return tl::unexpected(begun.error());
    const bool is_today = !date || *date == planner.reference_->date();
    if (is_today && (!planner.day_closed_ || planner.day_is_dated_)) return {};
    return planner.next_day(date).and_then([&](Plan plan) {
        open_day.revision = {std::move(plan.revision)};
        return planner.end_outdated_orders(open_day.revision.front());
    });
}

// An option whose range was its underlying's follows it, unless it has a row of its own.
Result<Plan> Planner::risk_terms(const config::Path& file) {
    auto plan = begin();
    if (!plan) return plan;
    enum { symbol, scan_range, volatility };
    csv::Reader reader(file, {{"symbol"}, {"scan_range", false}, {"volatility", false}});
    std::map<InstrumentId, Contract> changed;
    std::set<InstrumentId> has_range;
    while (reader.next()) {
        const auto id = live_instrument(std::string(reader.text(symbol)));
        if (!id) {
            reader.fail(symbol, id.error());
            break;
        }
        const auto [place, is_new] = changed.emplace(*id, reference_->contract(*id));
        Contract& contract = place->second;
        if (!is_new) reader.fail(symbol, "it has an earlier row");
        if (reader.empty(scan_range) && reader.empty(volatility)) {
            reader.fail(symbol, "its row has neither a scan_range nor a volatility");
        }
        if (!reader.empty(scan_range)) {
            contract.scan_range = reader.fraction(scan_range);
            has_range.insert(*id);
        }
        if (!reader.empty(volatility)) {
            if (!contract.is_option()) reader.fail(volatility, "only an option has one");
            contract.volatility = reader.fraction(volatility);
        }
        if (const auto valid = check_contract(contract); !valid) {
            reader.fail_row(reader.line(), valid.error());
        }
    }
    if (auto status = reader.status(); !status) return tl::unexpected(status.error());
    for (const InstrumentId id : reference_->ids_beyond({})) {
        const Contract& before = reference_->contract(id);
        Contract after = changed.contains(id) ? changed.at(id) : before;
        if (!has_range.contains(id) && has_range.contains(before.underlying) &&
            before.retired == 0 &&
            before.scan_range == reference_->contract(before.underlying).scan_range) {
            after.scan_range = changed.at(before.underlying).scan_range;
        }
        change_contract(*plan, reference_->instrument(id).symbol, id, before, after);
    }
    return plan;
}

// Options are adjusted as exchanges do it: more contracts if the ratio is whole, and otherwise more
// or fewer shares in each.
Result<Plan> Planner::split(const std::string& symbol, std::uint32_t after, std::uint32_t before,
                            Price last_price) {
    auto plan = begin();
    const auto stock = plan.and_then([&](const Plan&) { return live_instrument(symbol); });
    if (!stock) return tl::unexpected(stock.error());
    if (reference_->contract(*stock).kind != InstrumentKind::stock) {
        return failure("'{}' is not a stock", symbol);
    }
    if (after == before || std::min(after, before) == 0 ||
        std::max(after, before) > split_ratio_max) {
        return failure("a ratio is two different numbers from 1 to {}", split_ratio_max);
    }
    const double ratio = static_cast<double>(after) / before;
    if (!(last_price > Price{} && to_double(last_price) / ratio <= 1e9)) {
        return failure("the price must be above 0, and at most 1e9 after the split");
    }
    if (auto rest = wait_for_rest(); !rest) return tl::unexpected(rest.error());
    const Price price = price_near(to_double(last_price) / ratio);
    for_each_on(*reference_, *stock, [&](InstrumentId id, const Contract& old) {
        const std::string& name = reference_->instrument(id).symbol;
        Contract contract = old;
        contract.opening_price = price;
        contract.strike = old.strike * before / after;
        if (old.is_option() && after % before != 0) {
            contract.multiplier = old.multiplier * after / before;
        } else {
            plan->revision.splits.push_back({id, after, before, 0, price});
            plan->differences.push_back(
                fmt::format("{}: {} lots for each {}", name, after, before));
        }
        change_contract(*plan, name, id, old, contract);
    });
    plan->revision.awaited = {awaiting(*stock, last_price, price)};
    return plan;
}

Result<Plan> Planner::delist(const std::string& symbol, Price price) {
    auto plan = begin();
    const auto id = plan.and_then([&](const Plan&) { return live_instrument(symbol); });
    if (!id) return tl::unexpected(id.error());
    if (reference_->contract(*id).is_option()) return failure("'{}' is an option", symbol);
    if (auto rest = wait_for_rest(); !rest) return tl::unexpected(rest.error());
    for_each_on(*reference_, *id, [&](InstrumentId each, const Contract& old) {
        Contract contract = old;
        contract.retired = 1;
        change_contract(*plan, reference_->instrument(each).symbol, each, old, contract);
    });
    plan->revision.settlements = {{.underlying = *id, .price = price}};
    return plan;
}

// A retired instrument is allowed, since a late fill may have left a position in one.
Result<Plan> Planner::trade(const std::string& account, const std::optional<std::string>& seller,
                            const std::string& symbol, Quantity lots, Price price) {
    auto plan = begin();
    if (!plan) return plan;
    const auto instrument = reference_->find_instrument(symbol);
    if (!instrument) return failure("there is no symbol '{}'", symbol);
    if (seller == account) return failure("the two accounts are the same");
    const long double micros = static_cast<long double>(lots) * price.micros *
                               reference_->contract(*instrument).multiplier;
    if (lots == 0 || lots > adjusted_quantity_max || lots < -adjusted_quantity_max ||
        std::abs(micros) > money_max.micros) {
        return failure("the quantity must not be 0, and it and its value must be within 1e12");
    }
    const auto add = [&](const std::string& name, std::int64_t way) {
        return account_named(name).map([&](AccountId id) {
            const Money cash{-way * std::llround(micros)};
            plan->revision.adjustments.push_back({id, cash, {{*instrument, 0, way * lots}}});
            plan->differences.push_back(fmt::format("{}: {} {:+}, cash {}", name, symbol,
                                                    way * lots, client::decimal_of(cash.micros)));
        });
    };
    return add(account, 1)
        .and_then([&] { return seller ? add(*seller, -1) : Result<>{}; })
        .map([&] { return std::move(*plan); });
}

Result<Plan> Planner::set_closed(const std::string& account, bool closed) {
    auto plan = begin();
    const auto id = plan.and_then([&](const Plan&) { return account_named(account); });
    if (!id) return tl::unexpected(id.error());
    const auto details =
        session_.details(session_.file().settings.topology.shard_of(*id), {*id}, timeout_);
    if (!details) return tl::unexpected(details.error());
    if (closed && !details->front().positions.empty()) {
        return failure("'{}' still has positions; close or move them first", account);
    }
    (closed ? plan->revision.closed : plan->revision.reopened).push_back(*id);
    plan->differences.push_back(fmt::format("{}: {}", account, closed ? "closed" : "reopened"));
    return plan;
}

}  // namespace headroom::operate
