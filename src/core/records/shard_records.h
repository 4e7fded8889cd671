// What a shard's journal holds. An entry is a version byte and then records, each a tag (its place
// in ShardRecord, so only ever add to the end) and its fields. A journal may hold entries of
// older versions, which upgrade.cpp turns into these.
#pragma once

#include <utility>
#include <variant>

#include "base/result.h"
#include "model/run.h"
#include "protocol/absence.h"
#include "protocol/budget.h"
#include "protocol/exchange.h"
#include "protocol/operator.h"
#include "records/credit_records.h"
#include "records/figure_courses.h"
#include "records/move_records.h"

namespace headroom::records {

inline constexpr std::uint8_t shard_format = 6;
// This one knew nothing of credit limits.
inline constexpr std::uint8_t shard_format_3 = 3;

// A shard keeps each incarnation that it leases to in a numbered seat, until it has reclaimed it.
using Seat = std::uint32_t;

struct AccountOpened {
    AccountId account{};
    Money cash;
    std::vector<Position> positions;
};
struct Joined {
    Incarnation incarnation{};
};
struct Granted {
    AccountId account{};
    Seat seat = 0;
    Money amount;
};
// More room is set aside for the lender or, if it is negative, less.
struct Allotted {
    AccountId account{};
    std::uint32_t padding = 0;
    Money amount;
};

// Until the next such record, the journal has every loan to these gateways.
struct LoansBarred {
    std::vector<Incarnation> gateways;
};
// All that a barred gateway holds by scenario. It stands until the gateway is heard or unbarred.
struct HoldingsNoted {
    struct Held {
        AccountId account{};
        float most = 0;  // In any scenario.
        float slope = 0;
    };
    enum class Kind : std::uint8_t { all, more, withdrawn };

    Incarnation gateway{};
    Kind kind = Kind::all;
    std::vector<Held> held;
};
// What a gateway's report has changed.
struct Reported {
    AccountId account{};
    Seat seat = 0;
    Money returned;
    Money debt;  // How far its open orders now are beyond its budget.
};

// Fills that have left a gateway's budget, at their tokens' charges.
struct FillsReported {
    AccountId account{};
    Seat seat = 0;
    std::uint64_t exchange = 0;
    Money amount;
};

// What fills that have been reported held beyond their charges, as prices moved while their orders
// rested.
struct FillsRisen {
    AccountId account{};
    Seat seat = 0;
    std::uint64_t exchange = 0;
    Money amount;
};

// Up to version 3, in place of a CeilingSet.
struct SlackLent {
    AccountId account{};
    Slack slack;
};

// Up to version 3: what the seat has beside that, until it is reclaimed.
struct SlackEarmarked {
    AccountId account{};
    Seat seat = 0;
    std::array<float, scenarios_max> earmark{};
};

// The most that gateways may hold by scenario between them, beside the money in the books.
struct CeilingSet {
    AccountId account{};
    float slope = 0;
    Slack money;
};

struct ClosingMoved {
    ClosingKey key;
    Incarnation incarnation{};
    Quantity granted = 0;
    Quantity returned = 0;
};
// The next events of an exchange's drop copy. On a fill with no token that the shard knows, the
// leader has cleared the incarnation and set the unit charge. The same fill may come again.
struct Dropped {
    std::uint32_t exchange = 0;
    std::vector<DropEvent> events;
    // A fill in an account or instrument that is not imported yet is held. Version 1 left it out,
    // and its entries must still give the books that its checkpoints have.
    std::uint8_t holds_fills = 1;
    std::int64_t wall_ns = 0;  // When the leader booked them. Version 1 did not say.
};
// What a real venue calls some of the events of the Dropped before it, in the same entry. It is
// only for the record.
struct VenueNamed {
    std::uint32_t exchange = 0;
    std::int64_t wall_ns = 0;
    std::vector<NamedEvent> names;
};
// Books the first held fills that can now be booked, one for each charge, as fills with no token.
struct HeldFillsBooked {
    std::vector<Money> unit_charges;
};
// The accounts that have a fill which version 1 left out. Each gets one held fill, for an operator.
struct LeftOutHeld {
    std::vector<AccountId> accounts;
};
// Takes the account's snapshot, and makes the results of its earlier ones stale.
struct RunStarted {
    AccountId account{};
};
// The account's outcome is from another model than the cluster now has.
struct RunVoided {
    AccountId account{};
};
struct RunPrice {
    InstrumentId underlying{};
    std::uint32_t padding = 0;
    Price price;
};

// Sets the limit and absorbs the fills that the run saw, in one step.
struct RunCompleted {
    AccountId account{};
    std::uint64_t run = 0;
    Duration cpu{};
    std::int64_t snapshot_wall_ns = 0;
    Money limit;
    model::Outcome outcome;
    // Of each underlying that it saw, and each volatility that was not its contract's, ascending.
    std::vector<RunPrice> prices;
};
// A transfer or a cap has taken effect.
struct LimitChanged {
    AccountId account{};
    std::uint32_t padding = 0;
    Money limit;
};
// The shard will never renew the incarnation again.
struct GivenUp {
    Incarnation incarnation{};
};
struct Sealed {
    Incarnation incarnation{};
    std::uint64_t saved_serial = 0;
};

// Reclaims a sealed incarnation whose logins are not all closed. Until each is, its own list of the
// orders there counts in place of the exchange's.
struct ListAdopted {
    Incarnation incarnation{};
    std::vector<LeftOrder> orders;
};

// Every gateway has marked its open orders by these contracts, or has been reclaimed, and the
// fills that it had reported by then are booked.
struct EditionConfirmed {
    std::uint32_t edition = 0;
};
// See AwaitedPrice.
struct PriceArrived {
    InstrumentId underlying{};
};
struct PricesArrived {
    std::vector<InstrumentId> underlyings;
};

// Follows a plain kill or a revive that must not weaken the kill before it, and puts that back.
struct HaltKept {
    HaltRow halt;
};

// A stock's price has jumped as if it had split, and nobody has said that it has.
struct PriceDoubted {
    AwaitedPrice return_to;
};
// Fills that came after an expiry or a delisting have left the account positions, which end like
// the others.
struct LeftoversSettled {
    AccountId account{};
    std::vector<UnderlyingPrice>
        prices;  // Of each one's underlying then, under its own id, ascending.
};
// The underlyings' prices when the day closed, ascending.
struct ClosesNoted {
    std::vector<UnderlyingPrice> closes;
};
// All the underlyings whose noted closes came by a sudden step that has yet to last, with the
// prices before it. Ascending.
struct CloseStepsNoted {
    std::vector<UnderlyingPrice> before;
};

// An underlying, by its place among them.
struct PriceSpan {
    std::uint32_t slot = 0;
    float low = 0;
    float high = 0;
};
// The prices at which gateways may have last marked their open orders, for the underlyings where
// those have changed, and all the gateways that have fallen silent.
struct MarksNoted {
    std::vector<PriceSpan> spans;
    std::vector<Incarnation> silent;
};

struct Volatility {
    std::uint32_t index = 0;
    float volatility = 0;
};
// Those that have changed, and how far from all that are noted orders may be marked.
struct VolatilitiesNoted {
    std::vector<Volatility> volatilities;
    float change = 0;
};

// Only earlier releases wrote these two, in place of CoursesNoted. This has the last prices and
// volatilities that had lasted, where those have changed.
struct BeliefsNoted {
    std::vector<Figure> figures;
};

// Figures in doubt that have been left by another jump, where those have changed. NaN ends one.
struct InterimsNoted {
    std::vector<Figure> figures;
};

// A run has found the account beyond its room, so prices count against its orders until that is
// disproved or over. A new leader would otherwise excuse them, and wait for another run.
struct SuspicionNoted {
    AccountId account{};
    std::uint32_t stands = 0;
};

struct StocksFollowed {
    std::vector<UnderlyingPrice> prices;    // Where they have come to by no step like a split's.
    std::vector<UnderlyingPrice> outlived;  // Superseded prices that the market has left behind.
};

struct Executed {
    Incarnation incarnation{};
    Executions total;
};

// All the underlyings whose noted closes may be bad prints, ascending.
struct ClosesDoubted {
    std::vector<InstrumentId> underlyings;
};

// Part of ShardView::at_close, in the entries that follow a `close-day`.
struct ClosingFiguresNoted {
    std::uint8_t is_first = 0;
    std::vector<UnderlyingPrice> figures;
};

// How far a quiet name is taken to have gone from its last price, as a part of that. Zero ends it.
struct Guess {
    InstrumentId underlying{};
    float move = 0;
    Price price;
};
struct GuessesNoted {
    std::vector<Guess> guesses;
};
// See model::QuietNames::Anchor. It holds while the name has this price. A price of zero ends it.
struct Anchor {
    InstrumentId underlying{};
    float level = 0;
    Price price;
};
struct AnchorsNoted {
    std::uint32_t edition = 0;  // Of the contracts. Another one ends all that were noted.
    std::vector<Anchor> anchors;
};

// Ends the client terms and caps of any time up to this one.
struct TermsLapsed {
    Until until{};
};
// An account has lost nothing today while its equity is this.
struct StartingEquity {
    // Their price was unknown or in doubt when the day began, or when a correction brought them.
    struct Lots {
        InstrumentId instrument{};
        std::uint32_t is_doubted = 0;
        Quantity quantity = 0;
        double shown = 0;  // If so: one lot's worth then, and at the two ends of that doubt.
        double least = 0;
        double most = 0;
    };

    Money priced;
    std::vector<Lots> unpriced;  // Their worth comes on top.
};
struct DaysStarted {
    std::vector<std::pair<AccountId, StartingEquity>> equities;
};
// They may only close until the day ends.
struct LossesReached {
    std::vector<AccountId> accounts;
};

// No copy of the request with this number may be carried out. See CommandRequest::attempt.
struct AttemptRejected {
    std::uint64_t attempt = 0;
    std::string error;
    std::uint8_t is_overtaken = 0;
};

// The shard goes on after events of a drop copy that it had booked in entries which are lost.
struct DropsSkipped {
    std::uint32_t exchange = 0;
    DropsGone gone;
};

enum class Watch : std::uint32_t {
    power_call,    // A withdrawal may have left its orders without buying power.
    deficit_wait,  // The whole seconds for which its deficit's cancels have waited.
    doubted_loss,  // It is within its daily loss if a gain that is in doubt is true.
    unpriced_day,  // For the whole shard, under account 0: no prices have come since the day
                   // opened.
};
// What a successor must carry on with for an account. A value of 0 ends that.
struct WatchNoted {
    AccountId account{};
    Watch watch{};
    std::uint32_t value = 0;
};
// Its doubted loss has proved false, so it is no longer held to closing.
struct LossLifted {
    AccountId account{};
};

using ShardRecord =
    std::variant<AccountOpened, Joined, Granted, Reported, ClosingMoved, Dropped, RunStarted,
                 RunCompleted, LimitChanged, GivenUp, Sealed, Command, HeldFillsBooked, SlackLent,
                 FillsReported, EditionConfirmed, PriceArrived, MarksNoted, Allotted, RunVoided,
                 PriceDoubted, ClosesNoted, LeftoversSettled, FillsRisen, VolatilitiesNoted,
                 PricesArrived, HaltKept, LeftOutHeld, BeliefsNoted, StocksFollowed, ClosesDoubted,
                 SlackEarmarked, ClosingFiguresNoted, GuessesNoted, InterimsNoted, SuspicionNoted,
                 CeilingSet, VenueNamed, CoursesNoted, ListAdopted, Executed, CreditCounted,
                 CreditClaimed, CreditReleased, LoansBarred, TermsLapsed, DaysStarted,
                 LossesReached, AttemptRejected, DropsSkipped, WatchNoted, LossLifted, AnchorsNoted,
                 HoldingsNoted, CloseStepsNoted, ArrivalExpected, ArrivalCalledOff, AccountsAdopted,
                 EventsPassed, ReleaseRefused, AccountsReleased, DepartureEnded, MovesRestated>;

template <class Record, std::size_t Tag = 0>
constexpr std::uint8_t tag_of() {
    if constexpr (std::is_same_v<Record, std::variant_alternative_t<Tag, ShardRecord>>) {
        return Tag;
    } else {
        return tag_of<Record, Tag + 1>();
    }
}

// Adds a record to an entry that begins with shard_format.
template <class Record>
void put_record(Buffer& entry, const Record& record) {
    entry.push_back(tag_of<Record>());
    wire::put(entry, record);
}

// Calls visit(const R&) for each record, whose tag is its place in the Variant.
template <class Variant, class Visitor, class Layout = wire::SameLayout>
Result<> take_records(Bytes records, Visitor&& visit, const Layout& layout = {}) {
    std::uint8_t tag = 0;
    const auto take_one = [&]<class Record>(Record record) {
        if (!wire::take(records, record, layout)) return false;
        visit(std::as_const(record));
        return true;
    };
    const auto take_tagged = [&]<std::size_t... Tags>(std::index_sequence<Tags...>) {
        return ((tag == Tags && take_one(std::variant_alternative_t<Tags, Variant>{})) || ...);
    };
    while (wire::take(records, tag)) {
        if (!take_tagged(std::make_index_sequence<std::variant_size_v<Variant>>{})) {
            return failure("a shard's journal entry has a damaged record with tag {}", tag);
        }
    }
    return {};
}

// The same records in today's format.
Result<Buffer> upgrade_records(std::uint8_t format, Bytes old);

// Calls visit(const R&) for each record of the entry, in order, whichever release wrote it.
template <class Visitor>
Result<> for_each_record(Bytes entry, Visitor&& visit) {
    std::uint8_t format = 0;
    if (!wire::take(entry, format)) return failure("a shard's journal entry is empty");
    if (format == shard_format) return take_records<ShardRecord>(entry, visit);
    return upgrade_records(format, entry).and_then([&](const Buffer& records) {
        return take_records<ShardRecord>(records, visit);
    });
}

}  // namespace headroom::records
