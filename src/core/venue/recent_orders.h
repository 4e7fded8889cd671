// The last orders and amends of one login, open or not, for the `unsaved` part of a CloseLogin.
//
// A gateway stops approving once its unsaved tail is older than unsaved_age_max, so only the end of
// its flow can be missing from its journal. Age counts back from the login's last order and not
// from now, since the question may come any time later.
#pragma once

#include <deque>

#include "protocol/exchange.h"

namespace headroom::venue {

class RecentOrders {
public:
    struct Entry {
        std::uint64_t serial;
        Money unit_charge;
        Price price;
        std::uint64_t client_sequence;
        std::uint32_t connection;
        AccountId account;
        std::uint32_t instrument : 29;
        std::uint32_t short_sale : 2;
        std::uint32_t is_sell : 1;
        std::int32_t quantity;
    };
    static_assert(sizeof(Entry) == 48);

    struct Saved {
        std::uint64_t forgotten_serial = 0;
        std::vector<Entry> entries;
    };

    // The serial of each amend, and the one that it replaces.
    using Amends = std::vector<std::pair<std::uint64_t, std::uint64_t>>;

    void add(Instant now, Duration keep, const OrderRequest& request);

    // Calls visit(DropEvent) for each one with a serial above `saved_serial`, oldest first.
    template <class Visitor>
    void visit_unsaved(Incarnation login, std::uint64_t saved_serial, Visitor&& visit) const {
        for (const Chunk& chunk : chunks_) {
            auto amend = chunk.amends.begin();
            for (const Entry& entry : chunk.entries) {
                DropEvent event = unsaved_event(login, entry);
                if (amend != chunk.amends.end() && amend->first == entry.serial) {
                    event.replaces = (amend++)->second;
                }
                if (entry.serial > saved_serial) visit(event);
            }
        }
    }
    // The highest serial that it no longer has.
    [[nodiscard]] std::uint64_t forgotten_serial() const { return forgotten_serial_; }

    [[nodiscard]] Saved save() const;
    [[nodiscard]] Amends save_amends() const;
    void restore(Instant now, const Saved& saved, const Amends& amends);

private:
    static constexpr std::size_t chunk_entries = 256;
    struct Chunk {
        Instant last_at;
        std::vector<Entry> entries;
        Amends amends;
    };

    static DropEvent unsaved_event(Incarnation login, const Entry& entry);

    std::deque<Chunk> chunks_;
    std::uint64_t forgotten_serial_ = 0;
};

}  // namespace headroom::venue
