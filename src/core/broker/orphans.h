// Orders that an adapter placed and that these books don't have, as after a backup was put back.
// Nothing is charged for them, so they are cancelled, and their accounts are stopped until then.
#pragma once

#include "broker/broker.h"
#include "broker/stops.h"

namespace headroom::broker {

// Of the order that the venue has described in this way.
adapter::Request cancel_of(const adapter::Event& order, std::string id);

class Orphans {
public:
    struct Orphan {
        adapter::Event latest;  // The last that said that it is open.
        std::uint64_t last_version = 0;
        std::vector<AccountId> stopped;  // Its account, if that is known.
        bool was_unknown = false;
        Instant due;
    };

    Orphans(Host& host, const Reference& reference, Stops& stops, Outlet& outlet)
        : host_(host), reference_(reference), stops_(stops), outlet_(outlet) {}

    // For news of an order that has no ticket.
    void on_event(const adapter::Event& event, bool is_an_adapters);
    // Only while cancels can be sent. It gives the names of those.
    std::vector<std::string> on_tick(Instant now,
                                     const std::function<bool(std::string_view id)>& is_spared);
    [[nodiscard]] bool has(std::string_view id) const;
    [[nodiscard]] bool is_being_cancelled(const std::string& first_id) const;
    // False if it has no such order.
    bool end(std::string_view id);
    void list(std::vector<std::string>& lines) const;
    [[nodiscard]] std::size_t size() const { return orphans_.size(); }

    [[nodiscard]] std::vector<Orphan> save() const;
    void restore(std::vector<Orphan> saved);

private:
    void on_open(const std::string& first_id, const adapter::Event& event);
    void add(Orphan orphan);

    Host& host_;
    const Reference& reference_;
    Stops& stops_;
    Outlet& outlet_;
    std::map<std::string, Orphan> orphans_;
};

}  // namespace headroom::broker
