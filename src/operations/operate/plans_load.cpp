// The start-of-day load: the differences between a clearer's files and the books.
#include "client/names.h"
#include "csv/reader.h"
#include "csv/reference_files.h"
#include "csv/table_files.h"
#include "model/run.h"
#include "operate/plans.h"

namespace headroom::operate {
namespace {

constexpr std::size_t accounts_per_query = 64;
// A stock that is stated this far from the feed's price is taken to have split.
constexpr double split_factor_min = 1.2;
// An equity goes through a file in whole millionths, and its positions' value through a double.
constexpr Money cash_noise{2};

Result<Reference> read_statement(const config::Path& folder, Date date,
                                 const config::Path& founding_folder) {
    const auto table = [&](const std::string& name) {
        return csv::find_table(folder, name).value_or(folder / (name + ".csv"));
    };
    Reference empty;
    empty.set_date(date);
    return csv::check_reference_folder(folder).and_then([&] {
        return csv::extend_reference(
            empty, {table("instruments"), table("accounts"), table("positions")}, founding_folder);
    });
}

InstrumentId id_in(const Reference& to, const Reference& from, InstrumentId id) {
    return to.find_instrument(from.instrument(id).symbol).value_or(InstrumentId{UINT32_MAX});
}

}  // namespace

Result<std::vector<AccountDetail>> Planner::books() {
    std::vector<AccountDetail> all(reference_->accounts().size());
    for (std::uint32_t shard = 0; shard < session_.shards(); ++shard) {
        for (std::uint32_t id = shard; id < all.size();) {
            std::vector<AccountId> batch;
            for (; id < all.size() && batch.size() < accounts_per_query; id += session_.shards()) {
                batch.push_back(AccountId{id});
            }
            auto details = session_.details(shard, std::move(batch), timeout_);
            if (!details) return details;
            for (AccountDetail& each : *details) all[raw(each.row.account)] = std::move(each);
        }
    }
    return all;
}

Result<> Planner::load_instruments(Plan& plan, const Reference& stated,
                                   std::span<const Price> feed) {
    Reference listed = *reference_;
    for (Instrument instrument : stated.instruments()) {
        const std::string& symbol = instrument.symbol;
        Contract& contract = instrument.contract;
        contract.underlying = id_in(listed, stated, contract.underlying);
        const auto id = reference_->find_instrument(symbol);
        if (!id) {
            if (auto added = listed.add(instrument); !added) return tl::unexpected(added.error());
            plan.differences.push_back(symbol + ": new");
            plan.revision.instruments.push_back(instrument);
            continue;
        }
        const Contract before = aged(reference_->contract(*id), plan.revision.days);
        if (contract.kind != before.kind || contract.underlying != before.underlying ||
            (!before.is_option() && instrument.sector != listed.instrument(*id).sector)) {
            return failure("the kind, underlying and sector of '{}' can't change", symbol);
        }
        if (reference_->contract(before.underlying).retired != 0) {
            return failure("'{}' is delisted; leave it out, or list it under a new symbol", symbol);
        }
        if (contract.exchange_number != 0 && contract.exchange_number != before.exchange_number) {
            return failure("the exchange_node of '{}' can't change", symbol);
        }
        contract.sector = before.sector;
        contract.exchange_number = before.exchange_number;
        change_contract(plan, symbol, *id, before, contract);
        const double factor = to_double(feed[index_of(*id)]) / to_double(contract.opening_price);
        if (contract.kind == InstrumentKind::stock && factor > 0 && std::isfinite(factor) &&
            std::max(factor, 1 / factor) > split_factor_min) {
            plan.revision.awaited.push_back(
                awaiting(*id, feed[index_of(*id)], contract.opening_price));
            plan.differences.push_back(
                fmt::format("{}: the feed has {}, so it and its holders wait for a price near the "
                            "file's, or for `unrestrict`",
                            symbol, client::decimal_of(feed[index_of(*id)].micros)));
        }
    }
    return {};
}

Result<> Planner::load_accounts(Plan& plan, const Reference& stated, const Reference& after) {
    const auto ours = books();
    if (!ours) return tl::unexpected(ours.error());
    for (Account account : stated.accounts()) {
        const Money cash = model::opening_cash(stated, account);
        for (Position& each : account.positions) {
            each.instrument = id_in(after, stated, each.instrument);
        }
        const auto id = reference_->find_account(account.name);
        if (!id) {
            plan.differences.push_back(account.name + ": new");
            plan.revision.accounts.push_back(std::move(account));
            continue;
        }
        const Account& known = reference_->account(*id);
        if (account.desk != known.desk || account.kind != known.kind ||
            account.cancel_on_deficit != known.cancel_on_deficit) {
            return failure("the desk, kind and cancel_on_deficit of '{}' can't change", known.name);
        }
        const AccountDetail& book = (*ours)[raw(*id)];
        if (std::abs(book.row.cash.micros) >= cash_max.micros) {
            return failure("the cash of '{}' is too large to compare", known.name);
        }
        std::map<InstrumentId, std::pair<Quantity, Quantity>> lots;
        for (const Position& each : book.positions) lots[each.instrument].first = each.quantity;
        for (const Position& each : account.positions) lots[each.instrument].second = each.quantity;
        Adjustment adjustment{.account = *id};
        if (std::abs((cash - book.row.cash).micros) > cash_noise.micros) {
            adjustment.cash = cash - book.row.cash;
            plan.differences.push_back(fmt::format("{}: cash {} -> {}", known.name,
                                                   client::decimal_of(book.row.cash.micros),
                                                   client::decimal_of(cash.micros)));
        }
        for (const auto& [instrument, both] : lots) {
            if (both.first == both.second) continue;
            adjustment.positions.push_back({instrument, 0, both.second - both.first});
            plan.differences.push_back(fmt::format("{}: {} {} -> {}", known.name,
                                                   after.instrument(instrument).symbol, both.first,
                                                   both.second));
        }
        if (adjustment.cash == Money{} && adjustment.positions.empty()) continue;
        plan.revision.adjustments.push_back(std::move(adjustment));
    }
    for (const Account& known : reference_->accounts()) {
        if (stated.find_account(known.name)) continue;
        plan.differences.push_back(known.name + ": not in the files, and left as it is");
    }
    return {};
}

Result<Plan> Planner::load(const config::Path& folder, Date date) {
    const auto stated = read_statement(folder, date, session_.file().reference_folder);
    auto plan = stated.and_then([&](const Reference&) { return begin(); });
    if (!plan) return plan;
    auto market = begin_day(*plan, date).and_then([&] { return wait_for_rest(); }).and_then([&] {
        return prices();
    });
    if (!market) return tl::unexpected(market.error());
    const auto after = load_instruments(*plan, *stated, *market).and_then([&] {
        return revise(*reference_, plan->revision);
    });
    if (!after) return tl::unexpected(after.error());
    for (std::uint32_t index = 0; index < reference_->extent().instruments; ++index) {
        const auto id = stated->find_instrument(reference_->instruments()[index].symbol);
        if (id) (*market)[index] = stated->contract(*id).opening_price;
    }
    expire(*plan, *after, *market);
    free_places(*plan, *stated);
    return load_accounts(*plan, *stated, *after).map([&] { return std::move(*plan); });
}

Result<Reference> Planner::snapshot() {
    const auto market = begin().and_then([&](const Plan&) { return prices(); });
    const auto ours = market.and_then([&](const auto&) { return books(); });
    if (!ours) return tl::unexpected(ours.error());
    if (session_.reference() != reference_) {
        return failure("the reference data changed meanwhile; try again");
    }
    std::set<InstrumentId> held;
    for (const AccountDetail& book : *ours) {
        for (const Position& each : book.positions) {
            if (!reference_->is_listed(each.instrument) ||
                index_of(each.instrument) >= market->size())
                return failure("an import is under way");
            held.insert({each.instrument, reference_->contract(each.instrument).underlying});
        }
    }
    Reference stated;
    stated.set_date(reference_->date());
    for (const InstrumentId id : reference_->ids_beyond({})) {
        Instrument instrument = reference_->instrument(id);
        Contract& contract = instrument.contract = reference_->contract(id);
        if (contract.retired != 0 && !held.contains(id)) continue;
        contract.opening_price = (*market)[index_of(id)];
        contract.underlying = id_in(stated, *reference_, contract.underlying);
        if (auto added = stated.add(instrument); !added) return tl::unexpected(added.error());
    }
    for (const AccountDetail& book : *ours) {
        Account account = without_positions(reference_->account(book.row.account));
        for (const Position& each : book.positions) {
            account.positions.push_back(
                {id_in(stated, *reference_, each.instrument), 0, each.quantity});
        }
        account.equity = {};
        account.equity = book.row.cash - model::opening_cash(stated, account);
        if (auto added = stated.add(account); !added) return tl::unexpected(added.error());
    }
    return stated;
}

}  // namespace headroom::operate
