// Everything that the check reads. The agent thread writes it, and nobody locks it.
//
// A check touches one cache line for the account, one for the instrument and one for its price. The
// agent keeps its own books elsewhere and writes here only when something has changed.
#pragma once

#include <array>
#include <atomic>
#include <limits>
#include <vector>

#include "base/arena.h"
#include "gateway/by_account.h"
#include "gateway/closing_table.h"
#include "gateway/credit/table.h"
#include "gateway/early_stops.h"
#include "gateway/gap_line.h"
#include "gateway/instrument_line.h"
#include "gateway/published_terms.h"
#include "gateway/sheet_table.h"
#include "gateway/span_table.h"
#include "gateway/spent_loans.h"
#include "gateway/terms_board.h"
#include "gateway/trader_table.h"
#include "gateway/tuning.h"
#include "gateway/venue_names.h"
#include "model/model.h"
#include "protocol/budget.h"
#include "protocol/placement.h"

namespace headroom::gateway {

struct ControlLine {
    std::atomic<Quantity> quantity_max{0};
    std::atomic<double> value_max{0};
    std::atomic<double> price_collar{0};
    std::atomic<std::uint32_t> duplicates_max{0};
    std::atomic<std::uint32_t> orders_per_s_max{0};
};

struct alignas(64) AccountLine {
    // Both threads add to and take from it. Whoever takes it, owns it.
    std::atomic<std::int64_t> free_micros{0};

    PublishedTerms terms;
    std::atomic<std::uint8_t> shard{0};
    std::atomic<std::uint8_t> generation{0};
    std::atomic<Coarse> low_mark{};  // With less free than this, the check asks for more.
    // See lagging_books.h and moved_accounts.h.
    enum Awaited : std::uint8_t { correction = 1, receiver = 2 };
    std::atomic<std::uint8_t> awaits{0};

    // The check thread's own, for the duplicate rule.
    std::uint32_t repeats = 0;
    std::uint64_t last_fingerprint = 0;
    Instant last_order_at;

    EarlyStop early_stop;  // The agent's own.
};
static_assert(sizeof(AccountLine) == 64);

// An account's room beside its `free_micros`. It is told to a blocked client and decides no answer.
struct Beside {
    static constexpr float unknown = std::numeric_limits<float>::max();
    std::atomic<float> room{unknown};
};

// What the check reads of an account only if an order's whole charge is not free.
struct alignas(32) ScenarioLine {
    static constexpr float any = std::numeric_limits<float>::max();

    std::array<std::atomic<float>, probe_count> room{any, any, any, any};  // As in Budget.
    std::atomic<GapLine*> gaps{nullptr};
    std::atomic<Total> repaid{};  // Of its loans. It grows before the free budget does.
};

// Whom the check may ask for a loan. A loan is good only in the term in which it was asked for.
struct alignas(64) LenderLine {
    static constexpr bool is_open(std::uint64_t term) { return term % 2 != 0; }

    std::atomic<std::uint64_t> term{0};
    std::atomic<std::uint64_t> epoch{0};
    std::atomic<std::uint32_t> ledger{0};
    std::atomic<bool> is_late{false};  // The check thread finds this out.

    void open(std::uint32_t leader, std::uint64_t its_epoch) {
        close();
        ledger.store(leader);
        epoch.store(its_epoch);
        is_late.store(false);
        ++term;
    }
    void close() {
        if (is_open(term.load())) ++term;
    }
};

struct alignas(64) ShardLine {
    std::atomic<Instant> lease_until{};
    ControlLine controls;
    std::atomic<bool> has_more_rules{false};  // Duplicates or a rate.
    std::atomic<bool> has_client_terms{false};
    std::atomic<bool> killed{false};
    std::atomic<std::uint32_t> fills_behind{0};    // One bit for each exchange.
    std::atomic<std::uint32_t> exchanges_left{0};  // Likewise. See absences.h.
    std::atomic<std::uint32_t> venues{0};          // Likewise. See protocol/venues.h.
    std::atomic<std::uint32_t> exchanges_killed{0};
    std::atomic<std::uint64_t> terms_version{0};
};

struct Board {
    Board(const Topology& topology, const model::Model& model, std::size_t accounts_max,
          std::size_t instruments_max, std::size_t options_min = 0,
          std::size_t accounts_expected = 0)
        : model(model),
          topology(topology),
          moved_to(accounts_max),
          slots(accounts_max),
          instruments(instruments_max),
          closable(instruments_max),
          spans(topology.shards, instruments_max, instruments_max - options_min),
          shards(topology.shards),
          lenders(topology.shards),
          moves(instruments_max - options_min, options_min),
          sheets(slots, instruments_max - options_min),
          tallies_expected(std::min(accounts_expected / 2, slots.expected())) {
        accounts.on_new(
            [this](AccountLine& line, AccountId id) { line.shard = this->topology.shard_of(id); });
        // An account may move, and no loan of one shard may then pass for another's.
        for (std::uint64_t shard = 0; shard < lenders.size(); ++shard)
            lenders[shard].term = shard << 40;
    }

    const model::Model& model;
    const Topology topology;
    Placement placement{topology};            // The agent's own.
    std::atomic<std::uint32_t> receivers{0};  // A bit for each shard.
    std::atomic<std::uint32_t> moved_end{0};
    Table<std::atomic<std::uint8_t>> moved_to;  // One more than the shard, or zero.
    AccountSlots slots;
    SharedByAccount<AccountLine> accounts{slots};
    SharedByAccount<ScenarioLine> scenario_lines{slots};
    SharedByAccount<Beside> besides{slots};
    Table<InstrumentLine> instruments;
    // One bit for each shard on which a restriction lets reduce-only orders pass.
    Table<std::atomic<std::uint32_t>> closable;
    SpanTable spans;
    std::vector<ShardLine> shards;
    std::vector<LenderLine> lenders;  // By shard.
    std::atomic<std::uint32_t> account_count{0};
    std::atomic<std::uint32_t> instrument_count{0};
    std::atomic<Incarnation> incarnation{};
    // If the agent is stuck, this runs out by itself.
    std::atomic<Instant> prices_until{};
    CreditTableHolder credit;
    std::atomic<Reason> overload{Reason::none};
    std::atomic<std::uint32_t> retry_after_us{0};
    std::atomic<std::uint32_t> unreachable{0};  // One bit for each exchange.
    std::atomic<std::uint32_t> backlogged{0};   // Those of them that are only working off a queue.
    Reason when_unreachable = Reason::exchange_unreachable;
    [[nodiscard]] bool routes_orders() const { return when_unreachable != Reason::no_adapter; }
    std::atomic<bool> exchanges_tried{false};
    std::atomic<bool> foreign_cancels_full{false};
    std::atomic<std::uint32_t> contracts_version{0};  // It grows after any has changed.
    MoveTable moves;
    SheetTable sheets;
    ClosingTable closings;
    TermsBoard client_terms{topology.shards};
    TraderTable traders;
    SpentLoans spent_loans;

    alignas(64) std::atomic<std::uint64_t> copied_serial{0};

    // For either thread. It reads no account's line, which the other may be writing.
    [[nodiscard]] std::uint32_t shard_of(AccountId id) const {
        const std::uint32_t moved =
            raw(id) < moved_end.load(std::memory_order_acquire) ? moved_to[raw(id)].load() : 0;
        return moved != 0 ? moved - 1 : topology.shard_of(id);
    }
    void place(const Placed& row) {
        placement.take(row);
        receivers.fetch_or(1U << row.shard);
        moved_to[raw(row.account)].store(row.shard + 1);
        moved_end.store(std::max(moved_end.load(), raw(row.account) + 1));
        accounts[raw(row.account)].shard.store(row.shard);
    }

    // Whether it has heard that another account has the place of the one with this full id.
    [[nodiscard]] bool has_left(AccountId full) const {
        const std::uint32_t place = raw(without_generation(full));
        return place < accounts.size() && accounts[place].generation.load() > generation_of(full);
    }

    // For the agent. It makes the line when it is first needed.
    GapLine& gap_line(AccountId account) {
        auto& cell = scenario_lines[raw(account)].gaps;
        if (cell.load(std::memory_order_relaxed) == nullptr) cell.store(gap_lines.make<GapLine>());
        return *cell.load(std::memory_order_relaxed);
    }
    // A shock may have half of the accounts counted by scenario here, and is no time for page
    // faults.
    const std::size_t tallies_expected;
    Arena gap_lines{tallies_expected * sizeof(GapLine)};

    [[nodiscard]] std::uint32_t exchange_of(InstrumentId id) const {
        return instruments[index_of(id)].exchange.load(std::memory_order_relaxed);
    }
    [[nodiscard]] std::uint32_t exchange_of(InstrumentId id, VenueId venue) const {
        return venue == usual_venue ? exchange_of(id) : exchange_at(venue);
    }
    VenueNames venue_names;

    [[nodiscard]] model::Mark mark_of(const InstrumentLine& line) const {
        return {read_shared(moves.copy(0)[line.slot.load(std::memory_order_relaxed)]),
                line.volatility.load(std::memory_order_relaxed)};
    }
    [[nodiscard]] double value_of(InstrumentId id) const {
        const InstrumentLine& line = instruments[index_of(id)];
        return model::value_of(line.specification(), mark_of(line));
    }

    [[nodiscard]] bool ready(Instant now) const {
        for (std::uint32_t shard = 0; shard < shards.size(); ++shard) {
            if (is_in_use(shard) && !moves.are_vouched_for(shard)) return false;
        }
        return now < prices_until.load() && exchanges_tried.load() && has_leases(now);
    }
    [[nodiscard]] bool has_leases(Instant now) const {
        for (std::uint32_t shard = 0; shard < shards.size(); ++shard) {
            if (is_in_use(shard) && now >= shards[shard].lease_until.load()) return false;
        }
        return true;
    }
    // An added shard may not even run yet.
    [[nodiscard]] bool is_in_use(std::size_t shard) const {
        return shard < topology.founding_shards() || (receivers.load() >> shard & 1) != 0;
    }
};

// A store takes the cache line from the check thread even if it changes nothing.
template <class Value>
void publish(std::atomic<Value>& cell, Value value) {
    if (cell.load(std::memory_order_relaxed) != value) cell.store(value, std::memory_order_release);
}

}  // namespace headroom::gateway
