// Writes what has changed in an adapter's books, as the rows of tables.h. Its work is in proportion
// to the changes, and not to the books.
#pragma once

#include "broker/tables.h"
#include "broker/tail.h"

namespace headroom::broker {

class Scribe {
public:
    struct Books {
        venue::Logins& logins;
        venue::Clearing& clearing;
        PlacedOrders& orders;
        Bookings& bookings;
        HeldReports& held;
        const LateTrades& late;
        UnclaimedFills& unclaimed;
        const std::string& bookmark;
        std::function<table::Rest()> rest;
        std::function<Learned()> all_learned;
    };

    Scribe(const Topology& topology, Books books);

    // The books have just been restored from these rows, whose clock read `clock`. Without this
    // call, the first changes are all of the books.
    void resume(Instant now, const Rows& rows, Instant clock);
    // Or from these of an earlier version, which the first changes then also erase.
    void replace(const Rows& rows);
    void on_learned(const Learned& news) { learned_.push_back(wire::encode(news)); }
    void write(Instant now, Changes& changes);

private:
    struct Login {
        explicit Login(std::uint32_t place)
            : place(place),
              reports(table::of(table::reports, place)),
              recent(table::of(table::recent_orders, place)) {}

        std::uint32_t place;
        Tail reports;
        Tail recent;
        table::LoginRow row;
    };
    struct Shard {
        Tail drops;
        Tail names;
        std::uint64_t drops_end = 0;
        std::uint64_t names_end = 0;
    };

    void write_singles(Instant now, Changes& changes);
    void write_learned(Changes& changes);
    // False once nothing of it can change again.
    bool write_login(Login& written, Changes& changes);
    void write_shard(std::uint32_t shard, Changes& changes);
    void write_tickets(Changes& changes);
    void write_trades(Changes& changes);
    void write_forgotten(Changes& changes);
    void write_positions(Instant now, Changes& changes);

    Books books_;
    Duration clock_lead_{};  // Of the books' clock over this machine's.
    std::vector<Login> logins_;
    std::uint32_t logins_seen_ = 0;
    std::vector<Shard> shards_;
    Tail ended_tickets_{table::ended_tickets};
    Tail ended_names_{table::ended_names};
    Tail unconfirmed_trades_{table::unconfirmed_trades};
    std::optional<std::string> bookmark_;
    std::optional<std::vector<TraderKey>> counted_traders_;
    std::uint64_t moves_ = 0;
    Buffer rest_;
    Buffer scratch_;
    std::vector<Buffer> learned_;  // Yet to be written.
    std::uint64_t learned_key_ = 0;
    // So many more bytes may be added to that table before it is written anew, as one row.
    std::int64_t learned_room_ = -1;
    std::set<Date> forgotten_dates_;
    std::map<std::uint64_t, std::pair<Quantity, std::uint64_t>> positions_;  // With editions.
    Instant positions_due_;
    std::vector<TableId> replaced_;
    bool is_resumed_ = false;
    bool has_written_ = false;
};

}  // namespace headroom::broker
