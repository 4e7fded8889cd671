// The firm's instruments and accounts. Both lists only grow, so an id is a position in one.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/date.h"
#include "base/result.h"
#include "base/units.h"
#include "protocol/named_list.h"

namespace headroom {

enum class InstrumentKind : std::uint32_t { stock, future, call, put };

// All that the model needs to know about an instrument.
struct Contract {
    InstrumentId underlying{};  // Itself, for a stock or a future. Only underlyings have ticks.
    InstrumentKind kind = InstrumentKind::stock;
    std::uint32_t sector = 0;
    std::uint16_t on_future = 0;  // For an option: its underlying is a future.
    std::uint16_t retired = 0;    // It has expired or is delisted, and doesn't trade.
    double multiplier = 1;
    double scan_range = 0;
    Price opening_price;  // Of the underlying.
    double strike = 0;
    double expiry_days = 0;  // From the business date.
    double volatility = 0;

    [[nodiscard]] bool is_option() const { return kind >= InstrumentKind::call; }
    friend bool operator==(const Contract&, const Contract&) = default;
};

Result<> check_contract(const Contract& contract);

struct Revised {
    InstrumentId instrument{};
    std::uint32_t edition = 0;  // The last that changed it.
    Contract contract;
};

// The contracts that have changed since some earlier edition.
struct Edition {
    std::uint32_t number = 0;
    Date date = Date::unknown;
    std::vector<Revised> contracts;
};

struct Instrument {
    std::string symbol;
    std::string sector;
    Contract contract;  // As first listed. Reference::contract() has the present one.
};

enum class AccountKind : std::uint32_t { client, house };

struct Position {
    InstrumentId instrument{};
    std::uint32_t padding = 0;
    Quantity quantity = 0;
};

struct Account {
    std::string name;
    std::string desk;
    AccountKind kind = AccountKind::client;
    bool cancel_on_deficit = true;
    Money equity;                     // At opening prices.
    std::vector<Position> positions;  // At the opening, one for each instrument.
};

// How long the two lists are, and so their next free ids.
struct Extent {
    std::uint32_t instruments = 0;
    std::uint32_t accounts = 0;

    friend bool operator==(Extent, Extent) = default;
};

// A stretch of both lists. The accounts come without their positions.
struct Additions {
    Extent first;
    std::vector<Instrument> instruments;
    std::vector<Account> accounts;

    [[nodiscard]] Extent end() const {
        return {first.instruments + static_cast<std::uint32_t>(instruments.size()),
                first.accounts + static_cast<std::uint32_t>(accounts.size())};
    }
};

Account without_positions(const Account& account);

// A ledger's prices, a gateway's board and the messages between them are sized for these.
inline constexpr std::size_t instruments_max = 1'000'000;
// An account's opening positions are saved in one journal record.
inline constexpr std::size_t opening_positions_max = 1 << 18;

// A copy costs only as much as what was added since the first one. See NamedList.
class Reference {
public:
    // Numbers the sector. For a stock or future it sets `underlying`; an option's must exist, and
    // gives it the opening price. Fails on a repeated name or an impossible contract.
    Result<InstrumentId> add(Instrument instrument);
    Result<AccountId> add(Account account);
    // Takes those that it doesn't have yet. Fails if they would leave a gap.
    Result<> add(const Additions& additions);

    [[nodiscard]] Extent extent() const {
        return {static_cast<std::uint32_t>(instruments_.size()),
                static_cast<std::uint32_t>(accounts_.size())};
    }
    // At most `count_max` of each.
    [[nodiscard]] Additions since(Extent first, std::uint32_t count_max = UINT32_MAX) const;

    // Every instrument that it names must be listed.
    void take(const Edition& edition);
    [[nodiscard]] Edition revised_since(std::uint32_t edition) const;
    [[nodiscard]] std::uint32_t edition() const { return edition_; }
    [[nodiscard]] std::uint32_t edition_of(InstrumentId id) const {
        return revised_ && raw(id) < revised_->size() ? (*revised_)[raw(id)].edition : 0;
    }
    [[nodiscard]] std::size_t revised_count() const;
    [[nodiscard]] Date date() const { return date_; }
    // Only before the first edition.
    void set_date(Date date) { date_ = date; }

    [[nodiscard]] const NamedList<Instrument>& instruments() const { return instruments_; }
    [[nodiscard]] const NamedList<Account>& accounts() const { return accounts_; }
    [[nodiscard]] const Contract& contract(InstrumentId id) const {
        if (revised_ && raw(id) < revised_->size()) return (*revised_)[raw(id)].contract;
        return instruments_[raw(id)].contract;
    }
    [[nodiscard]] const Account& account(AccountId id) const { return accounts_[raw(id)]; }
    [[nodiscard]] std::optional<InstrumentId> find_instrument(std::string_view symbol) const;
    [[nodiscard]] std::optional<AccountId> find_account(std::string_view name) const;
    // By instrument id. An option's entry is its underlying's. `spare` zeros follow.
    [[nodiscard]] std::vector<Price> opening_prices(std::size_t spare = 0) const;

private:
    NamedList<Instrument> instruments_;
    NamedList<Account> accounts_;
    NamedList<std::monostate> sectors_;
    std::shared_ptr<const std::vector<Revised>> revised_;  // By id, as of the last edition.
    std::uint32_t edition_ = 0;
    Date date_ = Date::unknown;
};

}  // namespace headroom
