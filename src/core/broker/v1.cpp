#include "broker/v1.h"

#include "broker/stored.h"

namespace headroom::broker::v1 {
namespace {

template <std::size_t size>
using Skipped = std::array<std::uint8_t, size>;

struct OldSecurity {
    std::string symbol;
    adapter::SecurityKind kind{};
    std::string underlying;
    Price strike;
    std::string expiry;
};

struct OldEvent {
    adapter::News news{};
    std::string id;
    std::string venue_id;
    Quantity quantity = 0;
    Price price;
    std::string trade;
    std::string undoes;
    std::string account;
    OldSecurity security;
    Side side{};
    Quantity open = 0;
};

struct OldTerms {
    OrderRequest request;
    Handling handling;
    std::uint64_t version = 0;
};
static_assert(sizeof(OldTerms) == 96);

struct OldTicket {
    std::uint64_t number = 0;
    std::uint32_t login = 0;
    Stage stage{};
    bool wants_cancel = false;
    OldTerms terms;
    OldTerms amend;
    std::uint64_t last_version = 0;
    Quantity ends_at = 0;  // Negative until the venue has ended it.
    std::string venue_id;
    std::vector<Asker> askers;
};

struct OldTrade {
    std::uint64_t key = 0;
    std::uint64_t corrects = 0;
    Price price;
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    Side side{};
    Skipped<3> padding{};
};

struct OldSaved {
    Buffer counter;
    std::string books;
    std::uint64_t last_number = 0;
    std::vector<OldTicket> tickets;
    std::vector<std::uint64_t> ended;
    std::vector<std::uint64_t> awaited;
    std::vector<std::uint32_t> closing;
    adapter::State state{};
    std::vector<OldTrade> trades;
    std::vector<OldEvent> unbooked;
    struct {
        Additions additions;
        Edition edition;
    } reference;
    std::string bookmark;
};

struct OldHalt {
    Skipped<6> scope_and_target{};
    std::string desk;
};
struct OldOwnControls {
    Skipped<5> scope_and_target{};
    std::string desk;
    Skipped<40> controls{};
};

// Up to the last field that counts. The adapter asked for no accounts and no commands.
struct OldShardView {
    Skipped<94> counts_and_controls{};
    std::vector<Skipped<32>> holders;
    Skipped<40> accounts_commands_and_span{};
    Additions additions;
    Skipped<12> extent{};
    std::vector<Skipped<24>> notes;
    std::vector<OldHalt> halts;
    std::vector<InstrumentId> restricted;
    std::vector<InstrumentId> closable;
    std::vector<OldOwnControls> own_controls;
    std::vector<Price> marks;
    Skipped<41> freshness_and_query{};
    Edition edition;
};

adapter::Event upgrade(const OldEvent& old) {
    const OldSecurity& named = old.security;
    return {old.news,
            old.id,
            old.venue_id,
            old.quantity,
            old.price,
            old.trade,
            old.undoes,
            old.account,
            {named.symbol, named.kind, named.underlying, named.strike, named.expiry},
            old.side,
            old.open};
}

// An ended ticket counts as filled whole, so that the venue's last word on it raises no doubt.
Ticket upgrade(const OldTicket& old, const std::string& books) {
    return {.number = old.number,
            .login = old.login,
            .stage = old.stage,
            .wants_cancel = old.wants_cancel,
            .terms = {old.terms.request, old.terms.handling, old.terms.version},
            .amend = {old.amend.request, old.amend.handling, old.amend.version},
            .last_version = old.last_version,
            .venue_id = old.venue_id,
            .askers = old.askers,
            .books = books,
            .filled = old.terms.request.quantity,
            .reported = std::max<Quantity>(old.ends_at, 0),
            .has_ended = old.ends_at >= 0};
}

std::vector<Trade> upgrade_trades(const OldSaved& saved) {
    std::vector<Trade> trades;
    boost::unordered_flat_map<std::uint64_t, std::size_t> places;
    for (const OldTrade& old : saved.trades) {
        places[old.key] = trades.size();
        const auto fill = places.find(old.corrects != 0 ? old.corrects : old.key);
        const bool is_known = fill != places.end();
        trades.push_back(
            {.keys = {old.key},
             .ticket = saved.last_number,
             .price = old.price,
             .first_terms = old.quantity == 0 ? 0 : hash_terms(old.quantity, old.price),
             .fill_back =
                 is_known ? static_cast<std::uint32_t>(trades.size() - fill->second) : UINT32_MAX,
             .business_date = saved.reference.edition.date,
             .account = old.account,
             .instrument = old.instrument,
             .quantity = old.quantity,
             .side = old.side,
             .origin = Origin::unrecorded});
    }
    return trades;
}

}  // namespace

std::optional<Saved> decode_saved(Bytes bytes) {
    const auto old = wire::decode<OldSaved>(bytes, BooksLayout(1));
    if (!old) return std::nullopt;
    Saved saved{.counter = old->counter,
                .orders = {{old->books, old->last_number, {}, old->ended, old->awaited},
                           old->closing,
                           old->state},
                .trades = upgrade_trades(*old),
                .reference = {old->reference.additions, old->reference.edition},
                .bookmark = old->bookmark};
    for (const OldTicket& ticket : old->tickets) {
        saved.orders.tickets.tickets.push_back(upgrade(ticket, old->books));
    }
    for (const OldEvent& event : old->unbooked) {
        saved.held.reports.push_back(
            {++saved.held.last_number,
             {upgrade(event), old->reference.edition.date, old->reference.edition.number}});
    }
    return saved;
}

std::optional<Reported> decode_reported(Bytes bytes) {
    const auto old = wire::decode<OldEvent>(bytes);
    return old ? std::optional(Reported{upgrade(*old)}) : std::nullopt;
}

std::optional<Learned> decode_shard_view(Bytes bytes) {
    OldShardView view;
    if (!take_stored(1, bytes, view)) return std::nullopt;
    return Learned{std::move(view.additions), std::move(view.edition)};
}

}  // namespace headroom::broker::v1
