#include "protocol/reference.h"

namespace headroom {
namespace {

constexpr std::size_t name_bytes_max = 64;

Result<> check_name(std::string_view what, std::string_view name) {
    if (name.empty()) return failure("the {} is empty", what);
    if (name.size() > name_bytes_max) {
        return failure("the {} is longer than {} bytes", what, name_bytes_max);
    }
    if (std::any_of(name.begin(), name.end(),
                    [](unsigned char c) { return c < ' ' || c == 127; })) {
        return failure("the {} contains a control character", what);
    }
    return {};
}

}  // namespace

Result<> check_contract(const Contract& contract) {
    if (contract.kind > InstrumentKind::put) return failure("the kind is unknown");
    if (!(contract.multiplier > 0 && contract.multiplier <= 1e9)) {
        return failure("multiplier must be above 0 and at most 1e9, not {}", contract.multiplier);
    }
    if (!(contract.scan_range > 0 && contract.scan_range <= 1)) {
        return failure("scan_range must be above 0 and at most 1, not {}", contract.scan_range);
    }
    if (!contract.is_option() && !contract.has_last_day) return {};
    if (!(contract.expiry_days >= 0 && contract.expiry_days <= 36'500)) {
        return failure("expiry_days must be from 0 to 36500, not {}", contract.expiry_days);
    }
    if (!contract.is_option()) return {};
    if (!(contract.strike > 0 && contract.strike < 1e12)) return failure("strike must be above 0");
    if (!(contract.delivered_part() > 0 && contract.delivered_part() <= 1)) {
        return failure("deliverable must be above 0 and at most the multiplier");
    }
    if (!(contract.volatility > 0 && contract.volatility <= 10)) {
        return failure("volatility must be above 0 and at most 10, not {}", contract.volatility);
    }
    return {};
}

bool set_delivered_part(Contract& option, double part) {
    if (!(part * UINT16_MAX >= 1 && part < 1 + 1e-9)) return false;
    option.part_over = option.part_under = 0;
    for (int over = 1; over <= UINT8_MAX && over / part <= UINT16_MAX; ++over) {
        const double under = std::round(over / part);
        if (std::abs(over / under - part) >= std::abs(option.delivered_part() - part)) continue;
        option.part_over = static_cast<std::uint8_t>(over);
        option.part_under = static_cast<std::uint16_t>(under);
    }
    return true;
}

bool set_named_month(Contract& contract, std::chrono::year_month month) {
    const std::chrono::months later = month - Contract::first_named_month;
    if (later < std::chrono::months{} || later >= std::chrono::years(85)) return false;
    contract.month_number = later.count() + 1;
    return true;
}

Contract in_delivered_units(Contract option) {
    if (option.part_under == 0) return option;
    option.multiplier = option.multiplier * option.part_over / option.part_under;
    option.strike = option.strike * option.part_under / option.part_over;
    option.part_over = option.part_under = 0;
    return option;
}

Result<> check_exchange(const Instrument& instrument, const Topology& topology) {
    if (instrument.contract.exchange_number <= topology.exchanges) return {};
    return failure("'{}' names exchange:{}, but the cluster's last is exchange:{}",
                   instrument.symbol, instrument.contract.exchange_number - 1,
                   topology.exchanges - 1);
}

std::uint32_t Reference::number_sector(const std::string& name) {
    // NamedList finds no empty name, and an earlier release let a sector be blank.
    const std::string key = ' ' + name;
    if (!sectors_.find(key)) sectors_.add(key, name);
    return sectors_.find(key).value_or(0);
}

void Reference::append(Instrument instrument) {
    if (!instrument.contract.is_option()) number_sector(instrument.sector);
    std::string symbol = instrument.symbol;
    instruments_.add(std::move(symbol), std::move(instrument));
}

void Reference::take(Turn turn) {
    const std::uint32_t index = index_of(turn.id);
    std::set<InstrumentId>& vacancies = vacancies_.at(turn.instrument.contract.is_option() ? 1 : 0);
    vacancies.erase(id_at(index));
    if (turn.instrument.symbol.empty() && generation_of(turn.id) + 1 < generations_max) {
        vacancies.insert(turn.id);
    }
    const Tenure last = tenure_at(index);
    const bool relabels = last.id == turn.id && !turn.instrument.symbol.empty();
    tenures_[index] = {turn.id, turn.number, relabels ? last.began : turn.number};
    turns_ = turn.number;
    std::string symbol = turn.instrument.symbol;
    instruments_.replace(index, instruments_[index].symbol, std::move(symbol),
                         std::move(turn.instrument));
}

void Reference::vacate(InstrumentId id) { take({id, turns_ + 1, {.contract = contract(id)}}); }

Result<> Reference::relabel(InstrumentId id, const std::string& symbol, const std::string& sector) {
    if (!is_listed(id)) return failure("there is no instrument {}", raw(id));
    return check_name("symbol", symbol).map([&] {
        take({id, turns_ + 1, {symbol, sector, instrument(id).contract}});
    });
}

Result<InstrumentId> Reference::add(Instrument instrument) {
    Contract& added = instrument.contract;
    const auto valid =
        check_name("symbol", instrument.symbol).and_then([&] { return check_contract(added); });
    if (!valid) return tl::unexpected(valid.error());
    if (find_instrument(instrument.symbol)) {
        return failure("the symbol '{}' exists already", instrument.symbol);
    }
    // The lowest id is of the place that has had the fewest generations.
    const std::set<InstrumentId>& vacancies = vacancies_.at(added.is_option() ? 1 : 0);
    const bool appends = vacancies.empty();
    if (appends && instruments_.size() >= instruments_max) {
        return failure("a cluster holds at most {} instruments", instruments_max);
    }
    const InstrumentId id = appends ? static_cast<InstrumentId>(instruments_.size())
                                    : instrument_id(index_of(*vacancies.begin()),
                                                    generation_of(*vacancies.begin()) + 1);
    // Among real venues, one that is picked by id is the wrong one.
    if (added.exchange_number == 0 && !added.is_option() && !instruments_.empty() &&
        instruments_[0].contract.exchange_number != 0) {
        return failure("'{}' needs an exchange_node, as the other instruments have one",
                       instrument.symbol);
    }
    if (added.is_option()) {
        if (!is_listed(added.underlying) || contract(added.underlying).is_option()) {
            return failure("the underlying of '{}' is not a stock or a future", instrument.symbol);
        }
        if (added.exchange_number == 0) {
            added.exchange_number = contract(added.underlying).exchange_number;
        }
        added.retired = std::max(added.retired, contract(added.underlying).retired);
        added.opening_price = contract(added.underlying).opening_price;
        added.kept_floor = contract(added.underlying).kept_floor;
        added.sector = contract(added.underlying).sector;
        added.on_future = contract(added.underlying).kind == InstrumentKind::future;
    } else {
        added.underlying = id;
        added.sector = number_sector(instrument.sector);
    }
    if (appends) {
        append(std::move(instrument));
    } else {
        take({id, turns_ + 1, std::move(instrument)});
    }
    return id;
}

bool Reference::is_listed(InstrumentId id) const {
    if (turns_ == 0) return raw(id) < instruments_.size();
    return index_of(id) < instruments_.size() && id_at(index_of(id)) == id &&
           !instrument(id).symbol.empty();
}

bool Reference::has_departed(InstrumentId id) const {
    return index_of(id) < instruments_.size() && id <= id_at(index_of(id)) && !is_listed(id);
}

std::optional<Departed> Reference::particulars_of(InstrumentId id) const {
    if (is_listed(id)) return Departed{id, contract(id).underlying, instrument(id).symbol};
    const auto found = remembered_.find(id);
    return found != remembered_.end() ? std::optional(found->second) : std::nullopt;
}

std::vector<InstrumentId> Reference::ids_beyond(Extent extent) const {
    std::vector<InstrumentId> ids;
    if (extent.turns < turns_) {
        for (const auto& [index, tenure] : tenures_) {
            if (index < extent.instruments && tenure.began > extent.turns) ids.push_back(tenure.id);
        }
        std::ranges::sort(ids);
    }
    for (std::uint32_t index = extent.instruments; index < instruments_.size(); ++index) {
        ids.push_back(id_at(index));
    }
    std::stable_partition(ids.begin(), ids.end(),
                          [&](InstrumentId id) { return !instrument(id).contract.is_option(); });
    return ids;
}

std::optional<std::string> Reference::name_of(AccountId full) const {
    if (is_current(full)) return account(without_generation(full)).name;
    const auto found = former_names_.find(full);
    return found != former_names_.end() ? std::optional(found->second) : std::nullopt;
}

Result<> Reference::check_new(const Account& account) const {
    auto valid = check_name("account", account.name).and_then([&] {
        return check_name("desk", account.desk);
    });
    if (!valid) return valid;
    if (find_account(account.name)) return failure("the account '{}' exists already", account.name);
    if (account.equity > money_max || account.equity < Money{} - money_max) {
        return failure("the equity of '{}' is beyond {}", account.name, to_double(money_max));
    }
    if (account.positions.size() > opening_positions_max) {
        return failure("'{}' holds more than {} positions", account.name, opening_positions_max);
    }
    for (const Position& position : account.positions) {
        if (!is_listed(position.instrument)) {
            return failure("'{}' holds an unknown instrument", account.name);
        }
    }
    return {};
}

Result<AccountId> Reference::add(Account account) {
    if (auto valid = check_new(account); !valid) return tl::unexpected(valid.error());
    const auto id = static_cast<AccountId>(accounts_.size());
    std::string name = account.name;
    accounts_.add(std::move(name), std::move(account));
    return id;
}

Account without_positions(const Account& account) {
    return {.name = account.name,
            .desk = account.desk,
            .kind = account.kind,
            .cancel_on_deficit = account.cancel_on_deficit,
            .equity = account.equity};
}

Result<> Reference::take_turns(const Additions& additions) {
    if (additions.end().turns <= turns_) return {};
    if (additions.first.turns > turns_) return failure("turn {} is missing", turns_ + 1);
    sectors_ = {};
    for (const std::string& name : additions.sectors) number_sector(name);
    for (const Turn& turn : additions.turns) {
        if (index_of(turn.id) >= instruments_.size())
            return failure("id {} is missing", raw(turn.id));
        if (turn.number > turns_) take(turn);
    }
    return {};
}

Result<> Reference::add(const Additions& additions) {
    const auto add_from = [&](const auto& items, std::size_t first, std::size_t next,
                              const auto& add_one) -> Result<> {
        if (first > next) return failure("id {} is missing", next);
        for (std::size_t place = next - first; place < items.size(); ++place) {
            if (auto added = add_one(items[place]); !added) return added;
        }
        return {};
    };
    const auto add_checked = [&](const auto& item) { return add(item).map([](auto) {}); };
    const auto add_instrument = [&](const Instrument& instrument) {
        if (additions.has_turned == 0) return add_checked(instrument);
        append(instrument);
        return Result<>{};
    };
    // Its name may be that of one which has left its place since.
    const auto add_account = [&](const Account& account) {
        if (additions.has_turned == 0) return add_checked(account);
        accounts_.add(account.name, account);
        return Result<>{};
    };
    const Extent first = additions.first;
    return add_from(additions.instruments, first.instruments, instruments_.size(), add_instrument)
        .and_then([&] { return take_turns(additions); })
        .and_then([&] {
            return add_from(additions.accounts, first.accounts, accounts_.size(), add_account);
        });
}

Additions Reference::since(Extent first, std::uint32_t count_max) const {
    Additions additions{.first = first, .has_turned = turns_ != 0 || !restatements_.empty()};
    for (std::size_t id = first.instruments;
         id < instruments_.size() && additions.instruments.size() < count_max; ++id) {
        additions.instruments.push_back(instruments_[id]);
    }
    for (std::size_t id = first.accounts;
         id < accounts_.size() && additions.accounts.size() < count_max; ++id) {
        additions.accounts.push_back(without_positions(accounts_[id]));
    }
    if (first.turns >= turns_ || additions.end().instruments < instruments_.size())
        return additions;
    for (const auto& [index, tenure] : tenures_) {
        if (tenure.turn <= first.turns) continue;
        additions.turns.push_back({tenure.id, tenure.turn, instruments_[index]});
    }
    std::ranges::sort(additions.turns, {}, &Turn::number);
    additions.sectors = sectors_;
    return additions;
}

void Reference::take(const Edition& edition) {
    std::vector<Revised> all;
    all.reserve(instruments_.size());
    for (std::uint32_t index = 0; index < instruments_.size(); ++index) {
        const InstrumentId id = id_at(index);
        all.push_back({id, edition_of(id), contract(id)});
    }
    for (const Revised& each : edition.contracts) all.at(index_of(each.instrument)) = each;
    // An option follows its underlying in these four.
    for (Revised& each : all) {
        const Revised& underlying = all[index_of(each.contract.underlying)];
        if (underlying.instrument != each.contract.underlying) continue;
        const Contract before = each.contract;
        each.contract.opening_price = underlying.contract.opening_price;
        each.contract.kept_floor = underlying.contract.kept_floor;
        each.contract.sector = underlying.contract.sector;
        if (each.contract.retired == 0) each.contract.retired = underlying.contract.retired;
        if (each.contract != before) each.edition = edition.number;
    }
    revised_ = std::make_shared<const std::vector<Revised>>(std::move(all));
    edition_ = edition.number;
    date_ = edition.date;
}

Edition Reference::revised_since(std::uint32_t edition) const {
    Edition since{.number = edition_, .date = date_};
    if (edition >= edition_) return since;
    const auto is_later = [&](const Revised& each) { return each.edition > edition; };
    since.contracts.reserve(std::ranges::count_if(*revised_, is_later));
    std::ranges::copy_if(*revised_, std::back_inserter(since.contracts), [&](const Revised& each) {
        return is_later(each) && each.instrument == id_at(index_of(each.instrument));
    });
    return since;
}

void Reference::take(const std::vector<RestatedAccount>& accounts) {
    for (const RestatedAccount& each : accounts) {
        if (raw(each.id) >= accounts_.size() || each.edition < restatements_[each.id].edition)
            continue;
        restatements_[each.id] = {each.edition, each.generation};
        Account next = account(each.id);
        const std::string old_name = std::exchange(next.name, each.name);
        next.desk = each.desk;
        next.kind = each.kind;
        next.cancel_on_deficit = each.cancel_on_deficit;
        accounts_.replace(raw(each.id), old_name, each.name, std::move(next));
    }
}

std::vector<RestatedAccount> Reference::restated_since(std::uint32_t edition) const {
    std::vector<RestatedAccount> since;
    for (const auto& [id, latest] : restatements_) {
        const Account& each = account(id);
        if (latest.edition > edition) {
            since.push_back({id, latest.edition, each.desk, each.kind, each.cancel_on_deficit,
                             each.name, latest.generation});
        }
    }
    return since;
}

std::optional<InstrumentId> Reference::find_instrument(std::string_view symbol) const {
    const auto found = instruments_.find(symbol);
    return found ? std::optional(id_at(*found)) : std::nullopt;
}

std::optional<AccountId> Reference::find_account(std::string_view name) const {
    const auto found = accounts_.find(name);
    return found ? std::optional(AccountId{*found}) : std::nullopt;
}

std::vector<Price> Reference::opening_prices(std::size_t spare) const {
    std::vector<Price> prices;
    prices.reserve(instruments_.size());
    for (std::uint32_t index = 0; index < instruments_.size(); ++index) {
        prices.push_back(opening_tick(contract(id_at(index))));
    }
    prices.resize(prices.size() + spare);
    return prices;
}

}  // namespace headroom
