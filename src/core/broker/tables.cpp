#include "broker/tables.h"

#include "broker/tail.h"

namespace headroom::broker::table {
namespace {

class Reader {
public:
    Reader(Instant now, const Rows& rows, std::uint32_t stated)
        : now_(now), rows_(rows), books_{.version = stated} {}

    std::optional<Books> read() && {
        read_rest(decode<Rest>(rows_.row(singles, rest)));
        read_head(decode<Head>(rows_.row(singles, head)));
        all_.first.bookmark = decode<std::string>(rows_.row(singles, bookmark));
        counter_.counted_traders =
            decode<std::vector<TraderKey>>(rows_.row(singles, counted_traders));
        if (const Bytes rows = rows_.row(singles, moved); !rows.empty())
            counter_.moved = decode<std::vector<Placed>>(rows);
        each<LoginRow>(logins, [&](auto place, LoginRow row) { read_login(place, row); });
        each<IdBlocks::Id>(id_blocks, [&](auto row, IdBlocks::Id first) {
            all_.sixth.handover.blocks.emplace_back(row, first);
        });
        all_.first.orders.tickets.tickets.reserve(rows_.table(tickets).size());
        for (const auto& [number, row] : rows_.table(tickets)) read_ticket(number, row.bytes);
        all_.first.orders.tickets.ended = tail<std::uint64_t>(ended_tickets);
        all_.sixth.order_ids.ended = tail<OrderIds::Ended>(ended_names);
        for (OrderIds::Ended& ended : all_.sixth.order_ids.ended) ended.at += now_ - books_.clock;
        read_trades();
        books_.learned = list<Learned>(learned);
        books_.positions = list<venue::KnownPositions::Saved>(positions);
        all_.first.counter = venue::Counter::encode(counter_);
        return is_sound_ ? std::optional(std::move(books_)) : std::nullopt;
    }

private:
    template <class Row>
    Row decode(Bytes bytes) {
        Row row{};
        is_sound_ = is_sound_ && take_stored(books_.version, bytes, row) && bytes.empty();
        return row;
    }
    template <class Row, class Visit>
    void each(TableId id, Visit&& visit) {
        for (const auto& [key, row] : rows_.table(id)) visit(key, decode<Row>(row.bytes));
    }
    template <class Row>
    std::vector<Row> list(TableId id) {
        std::vector<Row> all;
        all.reserve(rows_.table(id).size());
        each<Row>(id, [&](auto, Row row) { all.push_back(std::move(row)); });
        return all;
    }
    template <class Item>
    std::vector<Item> tail(TableId id) {
        std::vector<Item> items;
        is_sound_ = is_sound_ && Tail::read(rows_, books_.version, id, items);
        return items;
    }

    void read_rest(Rest row) {
        all_.first.orders = std::move(row.orders);
        all_.first.held.last_number = row.last_held;
        all_.first.stopped = std::move(row.stopped);
        all_.first.circumstances = row.circumstances;
        all_.first.unchecked_ends = std::move(row.unchecked_ends);
        all_.third.uncounted = std::move(row.uncounted);
        all_.fourth.unasked = std::move(row.unasked);
        all_.fifth.early_fills = std::move(row.early_fills);
        all_.sixth.overtaking_fills = std::move(row.overtaking_fills);
        all_.sixth.late_trades = std::move(row.late_trades);
        all_.sixth.handover = std::move(row.handover);
        books_.lists = std::move(row.lists);
    }

    void read_head(const Head& row) {
        books_.clock = row.clock;
        counter_.market.orders_received = row.orders_received;
        all_.first.orders.tickets.last_number = row.last_ticket;
        for (std::uint32_t shard = 0; shard < row.drop_copies.size(); ++shard) {
            const auto [epoch, fills, first] = row.drop_copies[shard];
            counter_.clearing.drop_copies.push_back(
                {epoch, fills, first, tail<DropEvent>(of(drops, shard))});
            all_.sixth.names.push_back(tail<NamedEvent>(of(drop_names, shard)));
        }
    }

    void read_login(std::uint32_t place, LoginRow& row) {
        venue::Logins::Saved login{row.id,
                                   row.shards_answered,
                                   row.requests_wanted,
                                   row.first_report,
                                   tail<Report>(of(reports, place)),
                                   {row.forgotten_serial}};
        auto& amends = counter_.amends.emplace_back();
        for (const auto& [entry, replaces] : tail<RecentOrder>(of(recent_orders, place))) {
            login.recent.entries.push_back(entry);
            if (replaces != 0) amends.emplace_back(entry.serial, replaces);
        }
        counter_.logins.push_back(std::move(login));
        all_.sixth.handover.letters.push_back(std::move(row.letters));
    }

    // Tickets are numbered as their orders arrive, which is the order that the book needs.
    void read_ticket(std::uint64_t number, Bytes bytes) {
        TicketRow row;
        Ticket ticket;
        const auto take = [&](auto& field) { is_sound_ = is_sound_ && wire::take(bytes, field); };
        for_each_stored(ticket, take, fields_stored_by<Ticket>(books_.version));
        take(row);
        if (ticket.terms.request.connection == unknown_connection) ticket.is_adopted = true;
        if (!row.amend.empty()) ticket.amend = row.amend.front();
        if (ticket.is_open()) read_order(decode<venue::Orders::Whole>(bytes));
        Tickets::Saved& saved = all_.first.orders.tickets;
        PlacedOrders::Habits& habits = all_.fifth.habits;
        saved.tickets.push_back(std::move(ticket));
        if (row.notes.is_awaited != 0) saved.awaited.push_back(number);
        if (row.notes.unshown != 0) habits.unshown.emplace_back(number, row.notes.unshown);
        if (row.notes.has_alias != 0) habits.aliases.emplace_back(number, row.notes.alias);
        for (const auto name : row.venue_ids) all_.sixth.order_ids.names.emplace_back(number, name);
    }

    void read_order(venue::Orders::Whole whole) {
        const venue::OpenOrder& order = counter_.market.orders.emplace_back(whole.order);
        counter_.market.orders.back().due = {};
        counter_.ages.push_back(std::min(books_.clock - whole.arrived, venue::Orders::age_max));
        std::ranges::copy(whole.handled, std::back_inserter(counter_.handlings));
        if (whole.former_serials.empty()) return;
        counter_.former.push_back({order.login, order.serial, std::move(whole.former_serials)});
    }

    void read_trades() {
        all_.first.trades = list<Trade>(trades);
        if (!all_.first.trades.empty()) books_.first_trade = rows_.table(trades).begin()->first;
        each<Quantity>(net_fills, [&](std::uint64_t key, Quantity net) {
            counter_.clearing.net_fills.push_back(
                {static_cast<AccountId>(key >> 32), static_cast<InstrumentId>(key), net});
        });
        all_.first.held.reports = list<HeldReports::Held>(held);
        each<UndoingOrder::Standing>(undoings, [&](auto fill, UndoingOrder::Standing standing) {
            all_.sixth.undoing_order.emplace_back(fill, std::move(standing));
        });
        all_.fifth.unclaimed_fills = list<EarlyFill>(unclaimed);
        using Prints = std::vector<ForgottenTrades::Print>;
        Prints prints;
        each<Prints>(forgotten, [&](auto, const Prints& some) {
            prints.insert(prints.end(), some.begin(), some.end());
        });
        all_.third.forgotten = ForgottenTrades::days_of(std::move(prints));
        all_.sixth.late_trades.unconfirmed = tail<LateTrades::Booked>(unconfirmed_trades);
    }

    Instant now_;
    const Rows& rows_;
    bool is_sound_ = true;
    Books books_;
    AllSaved& all_ = books_.saved;
    venue::Counter::Saved counter_;
};

}  // namespace

Result<Books> read(Instant now, const Rows& rows) {
    const auto stated = wire::decode<std::uint32_t>(rows.row(singles, version));
    if (stated && (stated < first_version_in_rows || stated > saved_version)) {
        return failure("the adapter's books have version {}, but this program reads {}", *stated,
                       saved_version);
    }
    if (auto books = Reader(now, rows, stated.value_or(saved_version)).read(); books && stated)
        return std::move(*books);
    return failure("the adapter's books are damaged");
}

}  // namespace headroom::broker::table
