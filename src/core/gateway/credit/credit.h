// What one incarnation's open orders and fills use of the limits above the account.
//
// A fill stays in the purses until the home counts it by its shard's statement. An exchange reports
// a login's fills to both in the same order, so the sum of their charges tells how far that has
// got.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "base/prefetch.h"
#include "gateway/credit/purses.h"
#include "gateway/orders/open_order.h"

namespace headroom::gateway {

struct Board;
struct RingRecord;

class Credit {
public:
    using Place = SerialMap::Place;

    // An order, or its amend.
    struct Leg {
        Price price;
        Money unit_charge;
        std::int32_t quantity = 0;
        bool closes = false;
    };

    explicit Credit(Board& board);
    ~Credit() { settle(); }
    Credit(const Credit&) = delete;
    Credit& operator=(const Credit&) = delete;

    [[nodiscard]] bool is_on() const { return !purses_.tree().empty(); }
    // From any shard. If it returns true, every open order must be given to recount().
    [[nodiscard]] bool on_tree(const CreditTree& tree);
    void recount(Place place, const OpenOrder& order, const Leg& own, const Leg* amend);
    // Meanwhile its reports are not whole, so the home lends nothing of a new limit.
    void set_recounting(bool is_recounting) { is_recounting_ = is_recounting; }

    // For every record of the ring, before anything else is done with it.
    void on_record(std::uint64_t serial, const RingRecord& record, bool is_own) {
        if (purses_.table() != nullptr) read_slip(serial, record, is_own);
    }
    // These two are for the record that was read last.
    void open(Place place, const OpenOrder& order, const Leg& leg);
    // False if it would need more than the check took, and that is not free.
    [[nodiscard]] bool amend(Place place, const OpenOrder& order, const Leg& leg);
    void settle_amend(Place place, const OpenOrder& order, bool is_accepted);
    // Its open quantity has changed, or it has ended.
    void update(Place place, const OpenOrder& order, bool has_ended = false);
    // For every fill, with or without a tree. It counts at least what its open order held for it.
    void on_fill(AccountId account, InstrumentId instrument, VenueId venue, const Report& fill,
                 Money charge, bool closes, Place place = SerialMap::none);

    // The account has moved, with so many fills, which both shards move in their totals too.
    void move_fills(AccountId account, std::uint32_t exchange, std::uint32_t giver, Total filled);
    // It has been told of all of the shard's first so many moves.
    void on_moves_known(std::uint32_t shard, std::uint32_t moves);

    void on_update(const CreditUpdate& update);
    void on_retired(std::uint32_t exchanges);
    void settle();
    void on_tick(Instant now);
    void report_all();
    // It adds one report, if there is anything to say.
    void take_report(std::vector<CreditReport>& reports);

    void prefetch() const { prefetch_start(streams_, SIZE_MAX); }
    void prefetch(Place place) const {
        if (place < holds_.size()) prefetch_to_write(&holds_[place]);
    }

private:
    struct Hold {
        ByKind lot;
        ByKind amount;
        CreditPath path;            // As on the table. With none, the order is not counted.
        std::uint32_t edition = 0;  // That of its path.
    };
    struct Pending {
        ByKind lot;
        std::int32_t quantity = 0;
    };
    struct Fill {
        Total through;
        AccountId account{};  // Or any_account, for all from before there was a tree.
        ByKind amount;
    };
    // The fills of one shard's accounts at one exchange.
    struct Stream {
        Total heard;
        Total booked;  // It may be ahead.
        BookedTotal told;
        std::deque<Fill> unbooked;
    };

    void read_slip(std::uint64_t serial, const RingRecord& record, bool is_own);
    [[nodiscard]] CreditPath path_of(AccountId account) const;
    [[nodiscard]] ByKind lot_of(const OpenOrder& order, const Leg& leg) const;
    [[nodiscard]] ByKind amount_of(Place place, const OpenOrder& order) const;
    Hold& hold_at(Place place);
    void take_new_path(Hold& hold, AccountId account);
    void end_fills(Stream& stream, Total booked);
    void take_told(Stream& stream);

    Board& board_;
    CreditPurses purses_;
    std::array<std::uint32_t, shards_max> moves_known_{};
    const CreditSlip* slip_ = nullptr;  // These three are of the record that was read last.
    Instant decided_;
    Price limit_;
    std::uint64_t slips_read_ = 0;
    Table<Hold> holds_;  // By the order's place.
    boost::unordered_flat_map<Place, Pending> amends_;
    std::vector<Stream> streams_;  // By shard, and then by exchange.
    std::size_t streams_unknown_ = 0;
    std::uint32_t paths_edition_ = 0;  // The last that changed any key.
    bool is_recounting_ = false;
    bool has_lease_ = false;
    std::pair<std::uint32_t, bool> told_;  // The last report's edition, and whether it was whole.
};

}  // namespace headroom::gateway
