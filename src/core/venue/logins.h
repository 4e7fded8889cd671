// Every login that an exchange has had, and the report streams of the open ones.
#pragma once

#include <deque>
#include <memory>

#include "base/serial_map.h"
#include "protocol/settings.h"
#include "protocol/stream.h"
#include "venue/book.h"
#include "venue/recent_orders.h"

namespace headroom::venue {

// The part of a login that ends when it is closed.
struct Session {
    NodeId peer;
    StreamSender<Report> reports;
    bool owes_answer = true;
    Instant answered_at;
    Instant heard_at;
    bool is_presumed_lost = false;  // Since then. See LoginSilent.
};

// Its three large parts are freed as they lose their use. The rest stays, to keep it closed.
struct Login {
    Incarnation id{};
    std::uint32_t place = 0;
    std::uint32_t shards_answered = 0;  // A bit for each shard that has closed it.
    std::uint64_t requests_wanted = 0;
    std::uint64_t open_orders = 0;
    std::unique_ptr<Session> session;      // Until it is closed.
    std::unique_ptr<RecentOrders> recent;  // Until every shard has closed it.
    std::unique_ptr<SerialMap> slots;      // By serial and alias. Until its last order ends, too.

    [[nodiscard]] bool answered(std::uint32_t shard) const { return shards_answered >> shard & 1; }
    [[nodiscard]] Slot find(std::uint64_t serial) const;
    void free_unused();
};
static_assert(shards_max <= 32);

class Logins {
public:
    struct Saved {
        Incarnation id{};
        std::uint32_t shards_answered = 0;
        std::uint64_t requests_wanted = 0;
        std::uint64_t first_report = 0;
        std::vector<Report> reports;
        RecentOrders::Saved recent;
    };

    explicit Logins(const Topology& topology) : shards_(topology.shards) {}

    // Opens it if it is new.
    Login& named(Incarnation id);
    [[nodiscard]] const Login* find(Incarnation id) const;
    Login& operator[](std::uint32_t place) { return logins_[place]; }
    [[nodiscard]] std::uint32_t size() const { return logins_.size(); }
    // `shard` has had its answer. The first such call ends the session.
    void close(Login& login, std::uint32_t shard);

    // Sends at most one batch to each open login.
    void flush(Instant now, Host& host);
    [[nodiscard]] std::uint64_t unconfirmed_reports() const;

    [[nodiscard]] std::vector<Saved> save() const;
    [[nodiscard]] std::vector<RecentOrders::Amends> save_amends() const;  // In the same order.
    void restore(Instant now, const Saved& saved, const RecentOrders::Amends& amends);

private:
    std::uint32_t shards_;
    std::deque<Login> logins_;
    boost::unordered_flat_map<Incarnation, std::uint32_t> places_;
    std::vector<std::uint32_t> open_;
    ReportBatch batch_;
};

}  // namespace headroom::venue
