// The firm's instruments and accounts. An account's id is its place in its list, and an
// instrument's is that and a generation: see index_of() and full_id().
#pragma once

#include <boost/iterator/iterator_facade.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/name_table.h"
#include "protocol/contract_table.h"

namespace headroom {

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

// The days that an edition let pass.
struct Ageing {
    std::uint32_t edition = 0;
    std::uint32_t days = 0;
};

// An Edition without the contracts that have only aged, or followed their underlyings.
struct PackedEdition {
    std::uint32_t number = 0;
    Date date = Date::unknown;
    std::vector<Ageing> ageings;
    ContractTable::Excerpt contracts;
    std::uint32_t rest_from = 0;  // Unless zero: it is a part, and the next begins at this index.
};

struct Instrument {
    std::string symbol;  // Empty once it has given its place back.
    std::string sector;  // An option with a root of its own has that here.
    Contract contract;   // As first listed. Reference::contract() has the present one.
};

Result<> check_exchange(const Instrument& instrument, std::uint32_t exchanges);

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

inline constexpr std::size_t instruments_max = (1U << index_bits) - 1;
// One shard's checkpoint must be able to hold them all.
inline constexpr std::size_t firm_accounts_max = 1'200'000;
static_assert(firm_accounts_max <= 1U << account_place_bits);
// An account's opening positions are saved in one journal record.
inline constexpr std::size_t opening_positions_max = 1 << 18;

// It is packed, so instruments, contracts and accounts come by value. A copy is cheap.
class Reference {
public:
    // The instruments or the accounts, by place.
    template <class Item>
    class List;

    // Numbers the sector. For a stock or future it sets `underlying`; an option's must exist, and
    // gives it the opening price. Fails on a repeated name or an impossible contract.
    // It takes a vacant place if there is one: an option an option's, and any other any other's.
    Result<InstrumentId> add(Instrument instrument);
    Result<AccountId> add(const Account& account);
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

    [[nodiscard]] Extent extent() const { return {contracts_.size(), names_.size(), turns_}; }
    // Of the instrument that has this place, or had it last.
    [[nodiscard]] InstrumentId id_at(std::uint32_t index) const {
        return index < contracts_.size() ? contracts_.id_at(index) : instrument_id(index, 0);
    }
    [[nodiscard]] bool is_listed(InstrumentId id) const;
    [[nodiscard]] bool has_departed(InstrumentId id) const;
    // Its place has had the same holder since the lists had that extent.
    [[nodiscard]] bool is_within(InstrumentId id, Extent extent) const {
        return index_of(id) < extent.instruments && tenure_at(index_of(id)).began <= extent.turns;
    }
    // Those of all other places, vacant or not, in an order in which add() would give them again.
    [[nodiscard]] std::vector<InstrumentId> ids_beyond(Extent extent) const;
    // Those of all stocks' and futures' places, by index.
    [[nodiscard]] std::vector<InstrumentId> underlyings() const;
    // At most `count_max` of each.
    [[nodiscard]] Additions since(Extent first, std::uint32_t count_max = UINT32_MAX) const;

    // Every instrument that it names must be listed. First `days` pass for those within `aged`.
    void take(const Edition& edition, std::uint32_t days = 0, Extent aged = {});
    // It must count from this edition or an earlier one. False if it is malformed.
    [[nodiscard]] bool take_packed(const PackedEdition& edition);
    [[nodiscard]] PackedEdition packed_since(std::uint32_t edition, std::uint32_t from_index = 0,
                                             std::size_t contracts_max = SIZE_MAX) const;
    // These two are by index.
    [[nodiscard]] std::vector<InstrumentId> changed_since(std::uint32_t edition) const {
        return contracts_.changed_since(edition);
    }
    [[nodiscard]] Edition revised_since(std::uint32_t edition) const;
    // Before the edition that they came with. It passes over what it has newer news of.
    void take(const std::vector<RestatedAccount>& accounts);
    [[nodiscard]] std::vector<RestatedAccount> restated_since(std::uint32_t edition) const;
    [[nodiscard]] std::uint32_t edition() const { return edition_; }
    [[nodiscard]] std::uint32_t edition_of(InstrumentId id) const {
        return contracts_.edition_at(index_of(id));
    }
    [[nodiscard]] Date date() const { return date_; }
    // Only before the first edition.
    void set_date(Date date) { date_ = date; }

    [[nodiscard]] List<Instrument> instruments() const;
    [[nodiscard]] List<Account> accounts() const;
    // These are for an id that id_at() gives. A view is valid until this object changes.
    [[nodiscard]] Instrument instrument(InstrumentId id) const;
    [[nodiscard]] std::string_view symbol(InstrumentId id) const { return symbols_[index_of(id)]; }
    [[nodiscard]] Contract contract(InstrumentId id) const { return contracts_[index_of(id)]; }
    [[nodiscard]] const ContractTable& contracts() const { return contracts_; }
    // What a venue lists an option under: its underlying's symbol, unless it has been adjusted.
    [[nodiscard]] std::string_view root_of(InstrumentId option) const;

    [[nodiscard]] Account account(AccountId id) const;
    [[nodiscard]] std::string_view account_name(AccountId id) const { return names_[raw(id)]; }
    [[nodiscard]] std::string_view desk_of(AccountId id) const {
        return desks_[accounts_[raw(id)].desk];
    }
    [[nodiscard]] bool has_desk(std::string_view desk) const;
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
        return raw(place) < names_.size() && full_id_at(place) == full;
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

    // Only as the reference files give it. Only ledgers need the accounts' positions.
    void write_to(const ImageWriter& write) const;
    [[nodiscard]] static std::optional<Reference> read_from(const ImageReader& read,
                                                            bool with_positions);

private:
    struct Tenure {
        std::uint32_t turn = 0;   // The latest,
        std::uint32_t began = 0;  // and the latest that was more than a relabelling.
    };
    struct Restatement {
        std::uint32_t edition = 0;
        std::uint8_t generation = 0;
    };
    struct AccountRow {
        Money equity;
        std::uint32_t desk = 0;
        std::uint16_t kind = 0;
        std::uint16_t cancel_on_deficit = 0;
    };

    [[nodiscard]] Tenure tenure_at(std::uint32_t index) const {
        const auto found = tenures_.find(index);
        return found != tenures_.end() ? found->second : Tenure{};
    }
    void put(InstrumentId id, const Instrument& instrument);
    void put(AccountId id, const Account& account);
    void append(const Instrument& instrument);
    void take(const Turn& turn);
    Result<> take_turns(const Additions& additions);
    void begin_edition(std::uint32_t number, Date date);

    ContractTable contracts_;
    std::optional<ContractTable> first_contracts_;  // Once there has been an edition.
    NameTable symbols_;
    Pages<std::uint32_t> labels_at_;  // Instrument::sector, by index.
    NameTable labels_;
    Pages<std::uint32_t> underlyings_;  // Their indexes.
    NameTable sectors_;
    boost::unordered_flat_map<std::uint32_t, Tenure> tenures_;  // By index, where it has turned.
    std::array<std::set<InstrumentId>, 2> vacancies_;           // By whether they are options'.
    std::uint32_t turns_ = 0;
    boost::unordered_flat_map<InstrumentId, Departed> remembered_;

    Pages<AccountRow> accounts_;
    NameTable names_;
    NameTable desks_;
    Pages<Position> positions_;
    Pages<std::uint32_t> positions_ends_;  // By account, up to the last that has any.
    std::map<AccountId, Restatement> restatements_;
    std::map<AccountId, std::string> former_names_;

    std::vector<Ageing> ageings_;
    std::uint32_t edition_ = 0;
    Date date_ = Date::unknown;
};

template <class Item>
class Reference::List {
public:
    class Iterator
        : public boost::iterator_facade<Iterator, Item, std::random_access_iterator_tag, Item> {
    public:
        Iterator() = default;
        Iterator(const Reference* firm, std::size_t place) : firm_(firm), place_(place) {}
        // The facade's own gives a proxy, which C++20's ranges don't take for random access.
        Item operator[](std::ptrdiff_t offset) const { return List(firm_)[place_ + offset]; }

    private:
        friend class boost::iterator_core_access;
        [[nodiscard]] Item dereference() const { return (*this)[0]; }
        [[nodiscard]] bool equal(const Iterator& other) const { return place_ == other.place_; }
        [[nodiscard]] std::ptrdiff_t distance_to(const Iterator& other) const {
            return static_cast<std::ptrdiff_t>(other.place_ - place_);
        }
        void advance(std::ptrdiff_t offset) { place_ += offset; }
        void increment() { ++place_; }
        void decrement() { --place_; }

        const Reference* firm_ = nullptr;
        std::size_t place_ = 0;
    };
    using value_type = Item;
    using const_iterator = Iterator;

    explicit List(const Reference* firm) : firm_(firm) {}

    Item operator[](std::size_t place) const {
        if constexpr (std::is_same_v<Item, Account>) {
            return firm_->account(static_cast<AccountId>(place));
        } else {
            return firm_->instrument(firm_->id_at(place));
        }
    }
    [[nodiscard]] std::size_t size() const {
        return std::is_same_v<Item, Account> ? firm_->names_.size() : firm_->contracts_.size();
    }
    [[nodiscard]] bool empty() const { return size() == 0; }
    [[nodiscard]] Item front() const { return (*this)[0]; }
    [[nodiscard]] Item back() const { return (*this)[size() - 1]; }
    [[nodiscard]] Iterator begin() const { return {firm_, 0}; }
    [[nodiscard]] Iterator end() const { return {firm_, size()}; }
    operator std::vector<Item>() const { return {begin(), end()}; }

private:
    const Reference* firm_;
};

inline Reference::List<Instrument> Reference::instruments() const { return List<Instrument>(this); }
inline Reference::List<Account> Reference::accounts() const { return List<Account>(this); }

}  // namespace headroom
