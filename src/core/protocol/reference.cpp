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
    if (!contract.is_option()) return {};
    if (!(contract.strike > 0 && contract.strike < 1e12)) return failure("strike must be above 0");
    if (!(contract.expiry_days >= 0 && contract.expiry_days <= 36'500)) {
        return failure("expiry_days must be from 0 to 36500, not {}", contract.expiry_days);
    }
    if (!(contract.volatility > 0 && contract.volatility <= 10)) {
        return failure("volatility must be above 0 and at most 10, not {}", contract.volatility);
    }
    return {};
}

Result<InstrumentId> Reference::add(Instrument instrument) {
    const auto id = static_cast<InstrumentId>(instruments_.size());
    Contract& added = instrument.contract;
    const auto valid =
        check_name("symbol", instrument.symbol).and_then([&] { return check_contract(added); });
    if (!valid) return tl::unexpected(valid.error());
    if (find_instrument(instrument.symbol)) {
        return failure("the symbol '{}' exists already", instrument.symbol);
    }
    if (raw(id) >= instruments_max) {
        return failure("a cluster holds at most {} instruments", instruments_max);
    }
    if (added.is_option()) {
        if (added.underlying >= id || contract(added.underlying).is_option()) {
            return failure("the underlying of '{}' is not a stock or a future", instrument.symbol);
        }
        added.retired = contract(added.underlying).retired;
        added.opening_price = contract(added.underlying).opening_price;
        added.sector = contract(added.underlying).sector;
        added.on_future = contract(added.underlying).kind == InstrumentKind::future;
    } else {
        added.underlying = id;
        if (!sectors_.find(instrument.sector)) sectors_.add(instrument.sector, {});
        added.sector = sectors_.find(instrument.sector).value_or(0);
    }
    std::string symbol = instrument.symbol;
    instruments_.add(std::move(symbol), std::move(instrument));
    return id;
}

Result<AccountId> Reference::add(Account account) {
    const auto id = static_cast<AccountId>(accounts_.size());
    const auto valid = check_name("account", account.name).and_then([&] {
        return check_name("desk", account.desk);
    });
    if (!valid) return tl::unexpected(valid.error());
    if (find_account(account.name)) return failure("the account '{}' exists already", account.name);
    if (account.equity > money_max || account.equity < Money{} - money_max) {
        return failure("the equity of '{}' is beyond {}", account.name, to_double(money_max));
    }
    if (account.positions.size() > opening_positions_max) {
        return failure("'{}' holds more than {} positions", account.name, opening_positions_max);
    }
    for (const Position& position : account.positions) {
        if (raw(position.instrument) >= instruments_.size()) {
            return failure("'{}' holds an unknown instrument", account.name);
        }
    }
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

Result<> Reference::add(const Additions& additions) {
    const auto add_from = [&](const auto& items, std::size_t first, std::size_t next) -> Result<> {
        if (first > next) return failure("id {} is missing", next);
        for (std::size_t place = next - first; place < items.size(); ++place) {
            if (const auto id = add(items[place]); !id) return tl::unexpected(id.error());
        }
        return {};
    };
    return add_from(additions.instruments, additions.first.instruments, instruments_.size())
        .and_then([&] {
            return add_from(additions.accounts, additions.first.accounts, accounts_.size());
        });
}

Additions Reference::since(Extent first, std::uint32_t count_max) const {
    Additions additions{.first = first};
    for (std::size_t id = first.instruments;
         id < instruments_.size() && additions.instruments.size() < count_max; ++id) {
        additions.instruments.push_back(instruments_[id]);
    }
    for (std::size_t id = first.accounts;
         id < accounts_.size() && additions.accounts.size() < count_max; ++id) {
        additions.accounts.push_back(without_positions(accounts_[id]));
    }
    return additions;
}

void Reference::take(const Edition& edition) {
    std::vector<Revised> all;
    all.reserve(instruments_.size());
    for (std::uint32_t index = 0; index < instruments_.size(); ++index) {
        const InstrumentId id{index};
        all.push_back({id, edition_of(id), contract(id)});
    }
    for (const Revised& each : edition.contracts) all.at(raw(each.instrument)) = each;
    // An option follows its underlying in these two.
    for (Revised& each : all) {
        const Revised& underlying = all[raw(each.contract.underlying)];
        const Contract before = each.contract;
        each.contract.opening_price = underlying.contract.opening_price;
        each.contract.retired |= underlying.contract.retired;
        if (each.contract != before) each.edition = edition.number;
    }
    revised_ = std::make_shared<const std::vector<Revised>>(std::move(all));
    edition_ = edition.number;
    date_ = edition.date;
}

Edition Reference::revised_since(std::uint32_t edition) const {
    Edition since{.number = edition_, .date = date_};
    if (edition >= edition_) return since;
    std::ranges::copy_if(*revised_, std::back_inserter(since.contracts),
                         [&](const Revised& each) { return each.edition > edition; });
    return since;
}

std::size_t Reference::revised_count() const {
    if (!revised_) return 0;
    return std::ranges::count_if(*revised_, [](const Revised& each) { return each.edition != 0; });
}

std::optional<InstrumentId> Reference::find_instrument(std::string_view symbol) const {
    const auto found = instruments_.find(symbol);
    return found ? std::optional(InstrumentId{*found}) : std::nullopt;
}

std::optional<AccountId> Reference::find_account(std::string_view name) const {
    const auto found = accounts_.find(name);
    return found ? std::optional(AccountId{*found}) : std::nullopt;
}

std::vector<Price> Reference::opening_prices(std::size_t spare) const {
    std::vector<Price> prices;
    prices.reserve(instruments_.size());
    for (std::uint32_t id = 0; id < instruments_.size(); ++id) {
        prices.push_back(contract(InstrumentId{id}).opening_price);
    }
    prices.resize(prices.size() + spare);
    return prices;
}

}  // namespace headroom
