// The firm's instruments and accounts. An account's id is its place in its list, and an
// instrument's is that and a generation: see index_of().
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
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

enum class InstrumentKind : std::uint32_t { stock, future, call, put };

// All that the model needs to know about an instrument.
struct Contract {
    InstrumentId underlying{};  // Itself, for a stock or a future. Only underlyings have ticks.
    InstrumentKind kind = InstrumentKind::stock;
    std::uint32_t sector = 0;
    std::uint8_t on_future = 0;        // For an option: its underlying is a future.
    std::uint8_t exchange_number = 0;  // One more than the index of its exchange, if it names one.
    std::uint16_t retired = 0;  // It has expired or is delisted, and doesn't trade. See aged().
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
    std::string sector;
    Contract contract;  // As first listed. Reference::contract() has the present one.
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

// How long the two lists are, and so their next new places.
struct Extent {
    std::uint32_t instruments = 0;
    std::uint32_t accounts = 0;
    std::uint32_t turns =
        0;  // How often an instrument's place has been given back, or taken again.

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
    std::uint8_t has_turned = 0;  // Some place has, so `instruments` may rest on turns to come.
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
    // Takes those that it doesn't have yet. Fails if they would leave a gap.
    Result<> add(const Additions& additions);

    // Frees a listed instrument's place and symbol. Its contract stays until the place is taken.
    void vacate(InstrumentId id);

    [[nodiscard]] Extent extent() const {
        return {static_cast<std::uint32_t>(instruments_.size()),
                static_cast<std::uint32_t>(accounts_.size()), turns_};
    }
    // Of the instrument that has this place, or had it last.
    [[nodiscard]] InstrumentId id_at(std::uint32_t index) const { return tenure_at(index).id; }
    [[nodiscard]] bool is_listed(InstrumentId id) const;
    [[nodiscard]] bool has_departed(InstrumentId id) const;
    // Its place has been as it is since the lists had that extent.
    [[nodiscard]] bool is_within(InstrumentId id, Extent extent) const {
        return index_of(id) < extent.instruments && tenure_at(index_of(id)).turn <= extent.turns;
    }
    // Those of all other places, vacant or not, in an order in which add() would give them again.
    [[nodiscard]] std::vector<InstrumentId> ids_beyond(Extent extent) const;
    // At most `count_max` of each.
    [[nodiscard]] Additions since(Extent first, std::uint32_t count_max = UINT32_MAX) const;

    // Every instrument that it names must be listed.
    void take(const Edition& edition);
    [[nodiscard]] Edition revised_since(std::uint32_t edition) const;
    [[nodiscard]] std::uint32_t edition() const { return edition_; }
    [[nodiscard]] std::uint32_t edition_of(InstrumentId id) const {
        const Revised* revised = revision_of(id);
        return revised != nullptr ? revised->edition : 0;
    }
    [[nodiscard]] std::size_t revised_count() const;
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
    [[nodiscard]] const Account& account(AccountId id) const { return accounts_[raw(id)]; }
    [[nodiscard]] std::optional<InstrumentId> find_instrument(std::string_view symbol) const;
    [[nodiscard]] std::optional<AccountId> find_account(std::string_view name) const;
    // By index. An option's entry is its underlying's. `spare` zeros follow.
    [[nodiscard]] std::vector<Price> opening_prices(std::size_t spare = 0) const;

    // Nodes forget what has departed. A tool that reads old records brings it back from a journal.
    void remember(const Departed& departed) { remembered_[departed.id] = departed; }
    // Of one that is listed or remembered.
    [[nodiscard]] std::optional<Departed> particulars_of(InstrumentId id) const;

private:
    struct Tenure {
        InstrumentId id{};
        std::uint32_t turn = 0;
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
    std::uint32_t number_sector(const std::string& name);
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
    std::uint32_t edition_ = 0;
    Date date_ = Date::unknown;
};

}  // namespace headroom
