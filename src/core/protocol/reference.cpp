#include "protocol/reference.h"

#include "base/invariant.h"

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

Result<> check_exchange(const Instrument& instrument, std::uint32_t exchanges) {
    if (instrument.contract.exchange_number <= exchanges) return {};
    return failure("'{}' names exchange:{}, but the cluster's last is exchange:{}",
                   instrument.symbol, instrument.contract.exchange_number - 1, exchanges - 1);
}

std::uint32_t Reference::number_sector(const std::string& name) {
    // The table finds no empty name, and an earlier release let a sector be blank.
    const std::string key = ' ' + name;
    if (!sectors_.find(key)) sectors_.set(sectors_.size(), key);
    return sectors_.find(key).value_or(0);
}

// One that has the place already keeps its present contract.
void Reference::put(InstrumentId id, const Instrument& instrument) {
    const std::uint32_t index = index_of(id);
    const bool is_new = index == contracts_.size() || id_at(index) != id;
    if (first_contracts_) first_contracts_->put(id, instrument.contract, {});
    if (is_new || !first_contracts_) contracts_.put(id, instrument.contract, {edition_});
    symbols_.set(index, instrument.symbol);
    if (index == labels_at_.size()) labels_at_.push_back(0);
    labels_at_.edit(index) = labels_.intern(instrument.sector);
}

void Reference::append(const Instrument& instrument) {
    if (!instrument.contract.is_option()) {
        number_sector(instrument.sector);
        underlyings_.push_back(contracts_.size());
    }
    put(instrument_id(contracts_.size(), 0), instrument);
}

Instrument Reference::instrument(InstrumentId id) const {
    const std::uint32_t index = index_of(id);
    return {std::string(symbols_[index]), std::string(labels_[labels_at_[index]]),
            (first_contracts_ ? *first_contracts_ : contracts_)[index]};
}

std::string_view Reference::root_of(InstrumentId option) const {
    const Contract terms = contract(option);
    return terms.has_own_root ? labels_[labels_at_[index_of(option)]] : symbol(terms.underlying);
}

// One that has the place already keeps its positions.
void Reference::put(AccountId id, const Account& account) {
    const bool is_new = raw(id) == accounts_.size();
    if (is_new) accounts_.push_back({});
    accounts_.edit(raw(id)) = {account.equity, desks_.intern(account.desk),
                               static_cast<std::uint16_t>(account.kind), account.cancel_on_deficit};
    names_.set(raw(id), account.name);
    if (!is_new || account.positions.empty()) return;
    while (positions_ends_.size() < raw(id)) positions_ends_.push_back(positions_.size());
    for (const Position& position : account.positions) positions_.push_back(position);
    positions_ends_.push_back(positions_.size());
}

Account Reference::account(AccountId id) const {
    const AccountRow& row = accounts_[raw(id)];
    Account account{std::string(account_name(id)), std::string(desk_of(id)), AccountKind{row.kind},
                    row.cancel_on_deficit != 0, row.equity};
    if (raw(id) >= positions_ends_.size()) return account;
    std::uint32_t next = raw(id) == 0 ? 0 : positions_ends_[raw(id) - 1];
    account.positions.resize(positions_ends_[raw(id)] - next);
    for (Position& position : account.positions) position = positions_[next++];
    return account;
}

bool Reference::has_desk(std::string_view desk) const {
    const auto number = desks_.find(desk);
    for (std::size_t place = number ? accounts_.size() : 0; place-- > 0;) {
        if (accounts_[place].desk == number) return true;
    }
    return false;
}

void Reference::take(const Turn& turn) {
    const std::uint32_t index = index_of(turn.id);
    std::set<InstrumentId>& vacancies = vacancies_.at(turn.instrument.contract.is_option() ? 1 : 0);
    vacancies.erase(id_at(index));
    if (turn.instrument.symbol.empty() && generation_of(turn.id) + 1 < generations_max) {
        vacancies.insert(turn.id);
    }
    const bool relabels = id_at(index) == turn.id && !turn.instrument.symbol.empty();
    const Tenure next{turn.number, relabels ? tenure_at(index).began : turn.number};
    tenures_[index] = next;
    turns_ = turn.number;
    put(turn.id, turn.instrument);
}

void Reference::vacate(InstrumentId id) { take(Turn{id, turns_ + 1, {.contract = contract(id)}}); }

Result<> Reference::relabel(InstrumentId id, const std::string& symbol, const std::string& sector) {
    if (!is_listed(id)) return failure("there is no instrument {}", raw(id));
    return check_name("symbol", symbol).map([&] {
        take(Turn{id, turns_ + 1, {symbol, sector, instrument(id).contract}});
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
    if (appends && contracts_.size() >= instruments_max) {
        return failure("a cluster holds at most {} instruments", instruments_max);
    }
    const InstrumentId id = appends ? instrument_id(contracts_.size(), 0)
                                    : instrument_id(index_of(*vacancies.begin()),
                                                    generation_of(*vacancies.begin()) + 1);
    // Among real venues, one that is picked by id is the wrong one.
    if (added.exchange_number == 0 && !added.is_option() && contracts_.size() != 0 &&
        contracts_[0].exchange_number != 0) {
        return failure("'{}' needs an exchange_node, as the other instruments have one",
                       instrument.symbol);
    }
    if (added.is_option()) {
        if (!is_listed(added.underlying) || contract(added.underlying).is_option()) {
            return failure("the underlying of '{}' is not a stock or a future", instrument.symbol);
        }
        const Contract underlying = contract(added.underlying);
        if (added.exchange_number == 0) added.exchange_number = underlying.exchange_number;
        added.retired = std::max(added.retired, underlying.retired);
        added.opening_price = underlying.opening_price;
        added.kept_floor = underlying.kept_floor;
        added.sector = underlying.sector;
        added.on_future = underlying.kind == InstrumentKind::future;
    } else {
        added.underlying = id;
        added.sector = number_sector(instrument.sector);
    }
    if (appends) {
        append(instrument);
    } else {
        take(Turn{id, turns_ + 1, std::move(instrument)});
    }
    return id;
}

bool Reference::is_listed(InstrumentId id) const {
    if (index_of(id) >= contracts_.size()) return false;
    return turns_ == 0 ? generation_of(id) == 0 : id_at(index_of(id)) == id && !symbol(id).empty();
}

bool Reference::has_departed(InstrumentId id) const {
    return index_of(id) < contracts_.size() && id <= id_at(index_of(id)) && !is_listed(id);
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
            if (index < extent.instruments && tenure.began > extent.turns)
                ids.push_back(id_at(index));
        }
        std::ranges::sort(ids);
    }
    const auto is_underlying = [&](InstrumentId id) { return !contract(id).is_option(); };
    const auto options = std::stable_partition(ids.begin(), ids.end(), is_underlying);
    const std::uint32_t end = contracts_.size();
    if (extent.instruments >= end) return ids;
    std::vector<InstrumentId> first = underlyings();
    std::erase_if(first, [&](InstrumentId id) { return index_of(id) < extent.instruments; });
    ids.insert(options, first.begin(), first.end());
    ids.reserve(ids.size() + end - extent.instruments);
    auto next = first.begin();
    for (std::uint32_t index = extent.instruments; index < end; ++index) {
        if (next != first.end() && index_of(*next) == index) {
            ++next;
        } else {
            ids.push_back(turns_ == 0 ? instrument_id(index, 0) : contracts_.id_at(index));
        }
    }
    return ids;
}

std::vector<InstrumentId> Reference::underlyings() const {
    std::vector<InstrumentId> ids(underlyings_.size());
    for (std::size_t each = 0; each < ids.size(); ++each) ids[each] = id_at(underlyings_[each]);
    return ids;
}

std::optional<std::string> Reference::name_of(AccountId full) const {
    if (is_current(full)) return std::string(account_name(without_generation(full)));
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

Result<AccountId> Reference::add(const Account& account) {
    if (auto valid = check_new(account); !valid) return tl::unexpected(valid.error());
    if (accounts_.size() >= firm_accounts_max)
        return failure("a cluster holds at most {} accounts", firm_accounts_max);
    const auto id = static_cast<AccountId>(accounts_.size());
    put(id, account);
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
        if (index_of(turn.id) >= contracts_.size())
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
        put(static_cast<AccountId>(accounts_.size()), account);
        return Result<>{};
    };
    const Extent first = additions.first;
    return add_from(additions.instruments, first.instruments, contracts_.size(), add_instrument)
        .and_then([&] { return take_turns(additions); })
        .and_then([&] {
            return add_from(additions.accounts, first.accounts, accounts_.size(), add_account);
        });
}

Additions Reference::since(Extent first, std::uint32_t count_max) const {
    Additions additions{.first = first, .has_turned = turns_ != 0 || !restatements_.empty()};
    for (std::size_t id = first.instruments;
         id < contracts_.size() && additions.instruments.size() < count_max; ++id) {
        additions.instruments.push_back(instruments()[id]);
    }
    for (std::size_t id = first.accounts;
         id < accounts_.size() && additions.accounts.size() < count_max; ++id) {
        additions.accounts.push_back(without_positions(accounts()[id]));
    }
    if (first.turns >= turns_ || additions.end().instruments < contracts_.size()) return additions;
    for (const auto& [index, tenure] : tenures_) {
        if (tenure.turn <= first.turns) continue;
        additions.turns.push_back({id_at(index), tenure.turn, instruments()[index]});
    }
    std::ranges::sort(additions.turns, {}, &Turn::number);
    for (std::uint32_t number = 0; number < sectors_.size(); ++number)
        additions.sectors.emplace_back(sectors_[number].substr(1));
    return additions;
}

void Reference::begin_edition(std::uint32_t number, Date date) {
    if (!first_contracts_) first_contracts_ = contracts_;
    edition_ = number;
    date_ = date;
}

void Reference::take(const Edition& edition, std::uint32_t days, Extent aged) {
    begin_edition(edition.number, edition.date);
    if (days != 0) {
        const ContractTable before = contracts_;
        contracts_.age(days, edition_);
        ageings_.push_back({edition_, days});
        for (const InstrumentId id : ids_beyond(aged))
            contracts_.put(id, before[index_of(id)], {edition_});
    }
    for (const auto& [id, number, contract] : edition.contracts) {
        INVARIANT(index_of(id) < contracts_.size());
        if (id_at(index_of(id)) == id) contracts_.put(id, contract, {number, 0});
    }
    contracts_.follow_underlyings(edition_);
}

bool Reference::take_packed(const PackedEdition& edition) {
    if (edition.rest_from != 0 || !contracts_.can_take(edition.contracts)) return false;
    const std::uint32_t known = edition_;
    if (edition.number <= known) return true;
    begin_edition(edition.number, edition.date);
    for (const Ageing& each : edition.ageings) {
        if (each.edition <= known) continue;
        contracts_.age(each.days, each.edition);
        ageings_.push_back(each);
    }
    contracts_.take(edition.contracts);
    contracts_.follow_underlyings(edition_);
    return true;
}

PackedEdition Reference::packed_since(std::uint32_t edition, std::uint32_t from_index,
                                      std::size_t contracts_max) const {
    PackedEdition since{.number = edition_, .date = date_};
    if (edition >= edition_) return since;
    since.ageings.assign(std::ranges::upper_bound(ageings_, edition, {}, &Ageing::edition),
                         ageings_.end());
    since.contracts = contracts_.stamped_since(edition, from_index, contracts_max);
    if (from_index < contracts_.size()) since.rest_from = from_index;
    return since;
}

Edition Reference::revised_since(std::uint32_t edition) const {
    Edition since{.number = edition_, .date = date_};
    if (edition >= edition_) return since;
    const std::vector<InstrumentId> ids = changed_since(edition);
    since.contracts.reserve(ids.size());
    for (const InstrumentId id : ids) since.contracts.push_back({id, edition_of(id), contract(id)});
    return since;
}

void Reference::take(const std::vector<RestatedAccount>& accounts) {
    for (const RestatedAccount& each : accounts) {
        if (raw(each.id) >= accounts_.size() || each.edition < restatements_[each.id].edition)
            continue;
        restatements_[each.id] = {each.edition, each.generation};
        put(each.id, {each.name, each.desk, each.kind, each.cancel_on_deficit,
                      accounts_[raw(each.id)].equity});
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
    const auto found = symbols_.find(symbol);
    return found ? std::optional(id_at(*found)) : std::nullopt;
}

std::optional<AccountId> Reference::find_account(std::string_view name) const {
    const auto found = names_.find(name);
    return found ? std::optional(AccountId{*found}) : std::nullopt;
}

std::vector<Price> Reference::opening_prices(std::size_t spare) const {
    std::vector<Price> prices(contracts_.size() + spare);
    for (const InstrumentId id : underlyings()) prices[index_of(id)] = opening_tick(contract(id));
    return prices;
}

void Reference::write_to(const ImageWriter& write) const {
    INVARIANT(edition_ == 0 && turns_ == 0);
    write_plain(write, date_);
    const auto write_all = [&](const auto&... tables) { (tables.write_to(write), ...); };
    write_all(contracts_, symbols_, labels_at_, labels_, underlyings_, sectors_, accounts_, names_,
              desks_, positions_, positions_ends_);
}

std::optional<Reference> Reference::read_from(const ImageReader& read, bool with_positions) {
    Reference firm;
    const auto read_all = [&](auto&... tables) { return (tables.read_from(read) && ...); };
    const bool is_whole =
        read_plain(read, firm.date_) &&
        read_all(firm.contracts_, firm.symbols_, firm.labels_at_, firm.labels_, firm.underlyings_,
                 firm.sectors_, firm.accounts_, firm.names_, firm.desks_) &&
        (!with_positions || read_all(firm.positions_, firm.positions_ends_));
    return is_whole ? std::optional(std::move(firm)) : std::nullopt;
}

}  // namespace headroom
