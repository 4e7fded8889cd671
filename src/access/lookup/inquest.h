// Finds out from the journals what became of one incarnation's orders.
//
// Finding a record is easy. The hard part is to say that there is none: the incarnation may only be
// paused, and an order may be at an exchange although its approval was never saved. So an id is
// absent only if its shard has reclaimed the incarnation, no exchange listed the id, and a reading
// of the incarnation's journal that began after its seal did not find it.
//
// A fate must never change, so it rests only on what can't: the incarnation's own journal and the
// exchanges' lists. What a later incarnation salvages from the ring may be saved at any time, and
// had reached no exchange unless one listed it, so it serves only to name what one has listed.
//
// An order that has traded or rested is followed by its token in its shard's journal, with no
// search.
//
// Every reading has a sieve, so that its cost does not grow with the history. A shard is first read
// for the incarnation's life alone, and again once it is known whose trades are wanted.
#pragma once

#include <bitset>
#include <deque>
#include <list>

#include "lookup/salvage.h"
#include "records/codec.h"

namespace headroom::lookup {

// A part of a node, like the readers that it owns.
class Inquest {
public:
    static constexpr std::size_t ids_max = 1 << 20;
    static constexpr std::size_t entries_per_tick_max = 256;

    Inquest(const Settings& settings, Incarnation incarnation, OpenReader open,
            std::size_t searches_max = ids_max)
        : settings_(settings),
          incarnation_(incarnation),
          open_(std::move(open)),
          ids_(searches_max) {}

    // What is known so far. The first call for an id starts the search for it.
    Reply ask(const Question& question, const ExchangeOf& exchange_of = {});
    // See Question::changes_from. It has only the shards that other questions have had read.
    [[nodiscard]] Reply changes_from(std::uint64_t first) const;
    bool on_message(Instant now, NodeId from, Frame frame);
    // How many entries it read, of at most `entries_max` from each journal. After an error it must
    // be dropped.
    Result<std::size_t> on_tick(Instant now, std::size_t entries_max = entries_per_tick_max);

private:
    // Only an account's own shard hears of its orders, so another's reclaim proves nothing.
    // A shard's own journal has its number, and trails with hops have the later ones.
    static constexpr std::size_t trails_max = 256;
    using Shards = std::bitset<trails_max>;
    // What held when a scan began, and so makes sure that it leaves nothing out.
    struct Proof {
        bool vouched = false;
        Shards sealed;
        bool with_amends = false;
    };

    struct Search {
        std::optional<records::Record> record;
        journal::Index next = 1;  // The incarnation's journal has been read for it up to here.
        bool decided = false;     // No later record can void the one that was found.
        bool vouched = false;
        bool with_amends = false;
        Shards shards;  // Of the accounts that it was asked for.
        std::optional<Proof> scanning;
        Proof scanned;
        Asker asker = nullptr;
        std::list<OrderId>::iterator place;  // Among its asker's.

        [[nodiscard]] bool needs_scan() const;
    };
    // One reading of a shard's journal, which goes on to follow it.
    struct Pass {
        Aftermath aftermath;
        journal::Sieve sieve;
        std::unique_ptr<journal::Reader> reader;
        std::size_t losses = 0;
        bool caught_up = false;

        [[nodiscard]] bool sealed() const { return caught_up && aftermath.sealed(); }
        [[nodiscard]] bool reclaimed() const { return caught_up && aftermath.reclaimed(); }
        Result<std::size_t> advance(Instant now, std::size_t entries_max);
    };
    struct Shard {
        Pass pass;
        Salvage salvage;
        std::optional<Pass> wider;  // It takes over once it has caught up.
        journal::Sieve wanted;

        // If not, a wider pass will.
        bool knows(const journal::Mark& trades);
    };

    Reply ask_any_shard(const Question& question);
    Reply ask(const Question& question, std::uint32_t number);
    Reply ask_by_account(const Question& question, AccountId account);
    // Empty if there are too many.
    std::optional<std::uint32_t> number_of(const Trail& trail);
    [[nodiscard]] Trail trail_of(std::uint32_t number) const;
    Shard& shard_at(std::uint32_t number);
    // Empty if only a search can tell.
    static std::optional<Reply> follow(const Question& question, Shard& shard);
    Reply reply_from(const Search& search, const Question& question, std::uint32_t number);
    // Null if its asker has too many that are under way.
    Search* search_for(const Question& question);
    void drop_search(const OrderId& id);
    static Reply follow_without_list(const Question& question, Shard& shard);
    [[nodiscard]] Pass open_pass(std::uint32_t number, journal::Sieve sieve) const;
    Result<std::size_t> advance(Instant now, std::uint32_t number, std::size_t entries_max);
    // For the orders in this instrument, or in any.
    [[nodiscard]] bool is_reclaimed(const Pass& pass, std::optional<InstrumentId> instrument) const;
    [[nodiscard]] Fate fate_of(const Search& search, bool listed, bool reclaimed,
                               std::uint32_t shard) const;
    [[nodiscard]] std::vector<Amendment> amends_of(std::uint64_t serial,
                                                   const Aftermath& aftermath) const;
    void start_scan(Instant now);
    Result<std::size_t> continue_scan(std::size_t entries_max);
    void end_scan();
    void note(const records::Record& record);

    const Settings& settings_;
    Incarnation incarnation_;
    OpenReader open_;
    ExchangeOf exchange_of_;
    std::map<OrderId, Search> searches_;
    std::set<OrderId> unfinished_;  // Those that may need a scan.
    Shares ids_;
    // Those that have been answered are first, and then the oldest. They give way in that order.
    std::map<Asker, std::list<OrderId>> by_asker_;
    std::map<std::uint64_t, OrderId> approvals_;  // Those found, by serial.
    // For each of those, and for each amend in here: its own amends, by serial.
    std::map<std::uint64_t, std::map<std::uint64_t, records::Record>> amends_;
    std::map<std::uint32_t, Shard> shards_;
    std::vector<Trail> trails_;          // Those with hops.
    std::deque<std::uint64_t> changed_;  // The latest serials.
    std::uint64_t changes_end_ = 0;

    std::unique_ptr<journal::Reader> scan_;
    bool lost_ =
        false;  // Entries are neither kept nor archived, so a missing record proves nothing.
    journal::Index scan_next_ = 1;
    std::uint64_t decided_serial_ = 0;  // From the header of the entry that was read last.
    Instant scan_due_;
};

}  // namespace headroom::lookup
