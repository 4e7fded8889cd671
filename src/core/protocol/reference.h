// The firm's instruments and accounts. An account's id is its place in its list, and an
// instrument's is that and a generation: see index_of() and full_id().
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/date.h"
#include "base/result.h"
#include "base/units.h"
#include "protocol/named_list.h"
#include "protocol/settings.h"

namespace headroom {

enum class InstrumentKind : std::uint8_t { stock, future, call, put };

// All that the model needs to know about an instrument. It is stored as it is, so a new field
// must take bytes that were zero.
struct Contract {
    static constexpr std::chrono::year_month first_named_month = std::chrono::year{2000} / 1;

    InstrumentId underlying{};  // Itself, for a stock or a future. Only underlyings have ticks.
    InstrumentKind kind = InstrumentKind::stock;
    // An option that a reverse split has adjusted delivers only this part of its multiplier, for
    // the whole strike. Both are 0 for any other.
    std::uint8_t part_over = 0;
    std::uint16_t part_under = 0;
    std::uint32_t sector : 22 = 0;
    std::uint32_t month_number : 10 = 0;  // See named_month(). January 2000 is 1.
    std::uint8_t on_future : 1 = 0;       // For an option: its underlying is a future.
    // Which price it ends at, if the files say: its last day's close, or the next morning's.
    bool settles_at_close : 1 = false;
    bool settles_at_open : 1 = false;
    std::uint8_t unused : 5 = 0;
    std::uint8_t exchange_number = 0;  // One more than the index of its exchange, if it names one.
    std::uint8_t retired = 0;       // It has expired or is delisted, and doesn't trade. See aged().
    bool pays_cash : 1 = false;     // Exercise delivers nothing. An underlying passes it on.
    bool has_own_root : 1 = false;  // See Reference::root_of().
    bool has_last_day : 1 = false;  // For a future: `expiry_days` counts.
    std::uint8_t kept_floor : 5 = 0;  // See model::price_floor(). An underlying passes it on.
    double multiplier = 1;
    double scan_range = 0;
    Price opening_price;     // Of the underlying.
    double strike = 0;       // Any other has superseded_price() here.
    double expiry_days = 0;  // From the business date.
    double volatility = 0;

    [[nodiscard]] bool is_option() const { return kind >= InstrumentKind::call; }
    [[nodiscard]] double delivered_part() const {
        return part_under == 0 ? 1 : static_cast<double>(part_over) / part_under;
    }
    // The month that it is named for, if the files give one. Its last day may be in an earlier one.
    [[nodiscard]] std::optional<std::chrono::year_month> named_month() const {
        if (month_number == 0) return std::nullopt;
        return first_named_month + std::chrono::months(month_number - 1);
    }
    // The feed's last price, on the day on which a load has put the opening price in its place.
    [[nodiscard]] Price superseded_price() const {
        return is_option() ? Price{} : price_near(strike);
    }
    friend bool operator==(const Contract&, const Contract&) = default;
};
static_assert(sizeof(Contract) == 64);

// Sets the nearest part that the two fields can hold. False unless it is from 1/65535 to 1.
[[nodiscard]] bool set_delivered_part(Contract& option, double part);

// False unless it is from 2000 to 2084.
[[nodiscard]] bool set_named_month(Contract& contract, std::chrono::year_month month);

// The same option, but with its multiplier and strike in the units that it delivers.
Contract in_delivered_units(Contract option);

Result<> check_contract(const Contract& contract);

// What stands for its tick until one comes. An option's tick is its volatility, and zero is none.
inline Price opening_tick(const Contract& contract) {
    return contract.is_option() ? Price{} : contract.opening_price;
}

// Where its orders go.
inline std::uint32_t exchange_of(const Topology& topology, InstrumentId id,
                                 const Contract& contract) {
    return contract.exchange_number != 0 ? contract.exchange_number - 1U : topology.exchange_of(id);
}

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
    std::string symbol;  // Empty once it has given its place back.
    std::string sector;  // An option with a root of its own has that here.
    Contract contract;   // As first listed. Reference::contract() has the present one.
};

Result<> check_exchange(const Instrument& instrument, const Topology& topology);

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

// An account that has moved desk, has taken another's place, or has otherwise changed.
struct RestatedAccount {
    AccountId id{};
    std::uint32_t edition = 0;  // The last that changed it.
    std::string desk;
    AccountKind kind = AccountKind::client;
    bool cancel_on_deficit = true;
    std::string name;
    std::uint8_t generation = 0;
};

// How long the two lists are, and so their next new places.
struct Extent {
    std::uint32_t instruments = 0;
    std::uint32_t accounts = 0;
    std::uint32_t turns =
        0;  // How often an instrument's place has been given back, taken again or relabelled.

    // Every new instrument raises it.
    [[nodiscard]] std::uint32_t listings() const { return instruments + turns; }
    friend bool operator==(Extent, Extent) = default;
};

// What a place holds since its latest turn.
struct Turn {
    InstrumentId id{};
    std::uint32_t number = 0;
    Instrument instrument;
};

// What old records need to know of an instrument that has given its place back.
struct Departed {
    InstrumentId id{};
    InstrumentId underlying{};
    std::string symbol;
};

// A stretch of both lists. The accounts come without their positions.
struct Additions {
    Extent first;
    std::vector<Instrument> instruments;
    std::vector<Account> accounts;
    std::uint8_t has_turned = 0;  // Some place may have, so these may rest on changes to come.
    // These two come only with the last instrument. The turns are in their order.
    std::vector<Turn> turns;
    std::vector<std::string> sectors;  // All, if there are turns: some may have no members left.

    [[nodiscard]] Extent end() const {
        return {first.instruments + static_cast<std::uint32_t>(instruments.size()),
                first.accounts + static_cast<std::uint32_t>(accounts.size()),
                turns.empty() ? first.turns : turns.back().number};
    }
};

Account without_positions(const Account& account);

// A ledger's prices, a gateway's board and the messages between them are sized for these.
inline constexpr std::size_t instruments_max = 1'000'000;
static_assert(instruments_max <= 1U << index_bits);
// An account's opening positions are saved in one journal record.
inline constexpr std::size_t opening_positions_max = 1 << 18;

// A copy costs only as much as what was added since the first one. See NamedList.
class Reference {
public:
    // Numbers the sector. For a stock or future it sets `underlying`; an option's must exist, and
    // gives it the opening price. Fails on a repeated name or an impossible contract.
    // It takes a vacant place if there is one: an option an option's, and any other any other's.
    Result<InstrumentId> add(Instrument instrument);
    Result<AccountId> add(Account account);
    // Why it could not be added, whatever its place.
    [[nodiscard]] Result<> check_new(const Account& account) const;
    // Takes those that it doesn't have yet. Fails if they would leave a gap.
    Result<> add(const Additions& additions);

    // Frees a listed instrument's place and symbol. Its contract stays until the place is taken.
    void vacate(InstrumentId id);
    // Gives a listed instrument these names, even if another has the symbol. It keeps its id.
    Result<> relabel(InstrumentId id, const std::string& symbol, const std::string& sector);
    // Numbers it, if it is new.
    std::uint32_t number_sector(const std::string& name);

    [[nodiscard]] Extent extent() const {
        return {static_cast<std::uint32_t>(instruments_.size()),
                static_cast<std::uint32_t>(accounts_.size()), turns_};
    }
    // Of the instrument that has this place, or had it last.
    [[nodiscard]] InstrumentId id_at(std::uint32_t index) const { return tenure_at(index).id; }
    [[nodiscard]] bool is_listed(InstrumentId id) const;
    [[nodiscard]] bool has_departed(InstrumentId id) const;
    // Its place has had the same holder since the lists had that extent.
    [[nodiscard]] bool is_within(InstrumentId id, Extent extent) const {
        return index_of(id) < extent.instruments && tenure_at(index_of(id)).began <= extent.turns;
    }
    // Those of all other places, vacant or not, in an order in which add() would give them again.
    [[nodiscard]] std::vector<InstrumentId> ids_beyond(Extent extent) const;
    // At most `count_max` of each.
    [[nodiscard]] Additions since(Extent first, std::uint32_t count_max = UINT32_MAX) const;

    // Every instrument that it names must be listed.
    void take(const Edition& edition);
    [[nodiscard]] Edition revised_since(std::uint32_t edition) const;
    // Before the edition that they came with. It passes over what it has newer news of.
    void take(const std::vector<RestatedAccount>& accounts);
    [[nodiscard]] std::vector<RestatedAccount> restated_since(std::uint32_t edition) const;
    [[nodiscard]] std::uint32_t edition() const { return edition_; }
    [[nodiscard]] std::uint32_t edition_of(InstrumentId id) const {
        const Revised* revised = revision_of(id);
        return revised != nullptr ? revised->edition : 0;
    }
    [[nodiscard]] Date date() const { return date_; }
    // Only before the first edition.
    void set_date(Date date) { date_ = date; }

    [[nodiscard]] const NamedList<Instrument>& instruments() const { return instruments_; }
    [[nodiscard]] const NamedList<Account>& accounts() const { return accounts_; }
    // These two are for an id that id_at() gives.
    [[nodiscard]] const Instrument& instrument(InstrumentId id) const {
        return instruments_[index_of(id)];
    }
    [[nodiscard]] const Contract& contract(InstrumentId id) const {
        const Revised* revised = revision_of(id);
        return revised != nullptr ? revised->contract : instrument(id).contract;
    }
    // What a venue lists an option under: its underlying's symbol, unless it has been adjusted.
    [[nodiscard]] const std::string& root_of(InstrumentId option) const {
        const Contract& terms = contract(option);
        return terms.has_own_root ? instrument(option).sector : instrument(terms.underlying).symbol;
    }
    [[nodiscard]] const Account& account(AccountId id) const { return accounts_[raw(id)]; }
    // How many accounts had the place before its holder.
    [[nodiscard]] std::uint8_t generation_at(AccountId place) const {
        const auto found = restatements_.find(place);
        return found != restatements_.end() ? found->second.generation : 0;
    }
    [[nodiscard]] AccountId full_id_at(AccountId place) const {
        return full_id(place, generation_at(place));
    }
    // It is the full id of an account that has not left its place.
    [[nodiscard]] bool is_current(AccountId full) const {
        const AccountId place = without_generation(full);
        return raw(place) < accounts_.size() && full_id_at(place) == full;
    }
    [[nodiscard]] std::optional<InstrumentId> find_instrument(std::string_view symbol) const;
    [[nodiscard]] std::optional<AccountId> find_account(std::string_view name) const;
    // By index. An option's entry is its underlying's. `spare` zeros follow.
    [[nodiscard]] std::vector<Price> opening_prices(std::size_t spare = 0) const;

    // Nodes forget what has departed. A tool that reads old records brings it back from a journal.
    void remember(const Departed& departed) { remembered_[departed.id] = departed; }
    // Of one that is listed or remembered.
    [[nodiscard]] std::optional<Departed> particulars_of(InstrumentId id) const;
    // The same two for accounts, by their full ids.
    void remember(AccountId full, const std::string& name) { former_names_[full] = name; }
    [[nodiscard]] std::optional<std::string> name_of(AccountId full) const;

private:
    struct Tenure {
        InstrumentId id{};
        std::uint32_t turn = 0;   // The latest,
        std::uint32_t began = 0;  // and the latest that was more than a relabelling.
    };

    struct Restatement {
        std::uint32_t edition = 0;
        std::uint8_t generation = 0;
    };

    [[nodiscard]] Tenure tenure_at(std::uint32_t index) const {
        const auto found = tenures_.find(index);
        return found != tenures_.end() ? found->second : Tenure{InstrumentId{index}};
    }
    [[nodiscard]] const Revised* revision_of(InstrumentId id) const {
        if (!revised_ || index_of(id) >= revised_->size()) return nullptr;
        const Revised& revised = (*revised_)[index_of(id)];
        return revised.instrument == id ? &revised : nullptr;
    }
    void append(Instrument instrument);
    void take(Turn turn);
    Result<> take_turns(const Additions& additions);

    NamedList<Instrument> instruments_;
    NamedList<Account> accounts_;
    NamedList<std::string> sectors_;
    boost::unordered_flat_map<std::uint32_t, Tenure> tenures_;  // By index, where it has turned.
    std::array<std::set<InstrumentId>, 2> vacancies_;           // By whether they are options'.
    std::uint32_t turns_ = 0;
    boost::unordered_flat_map<InstrumentId, Departed> remembered_;
    std::shared_ptr<const std::vector<Revised>> revised_;  // By index, as of the last edition.
    std::map<AccountId, Restatement> restatements_;
    std::map<AccountId, std::string> former_names_;
    std::uint32_t edition_ = 0;
    Date date_ = Date::unknown;
};

}  // namespace headroom
