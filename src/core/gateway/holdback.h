// Approved orders whose caller must first save something of its own, such as their names.
//
// Only connections that have asked for it wait, and none waits for another. No cancel waits: one
// for an order that is still here ends it here. An amend stays, and its exchange then rejects it.
#pragma once

#include <map>
#include <vector>

#include "gateway/router.h"

namespace headroom::gateway {

class Holdback {
public:
    using Parcel = Router::Parcel;

    [[nodiscard]] bool holds(std::uint32_t connection, std::uint64_t sequence) const {
        const auto line = sent_through_.find(connection);
        return line != sent_through_.end() && sequence > line->second;
    }
    void add(Parcel parcel) { parcels_.emplace(parcel.request.serial, std::move(parcel)); }
    // Gives those that may now leave, in the order of their approvals.
    std::vector<Parcel> send_through(std::uint32_t connection, std::uint64_t sequence) {
        sent_through_[connection] = std::max(sent_through_[connection], sequence);
        if (sequence == UINT64_MAX) sent_through_.erase(connection);
        return take_if([&](const OrderRequest& each) {
            return each.connection == connection && each.client_sequence <= sequence;
        });
    }

    std::optional<Parcel> take_order(std::uint64_t serial) {
        const auto found = parcels_.find(serial);
        if (found == parcels_.end() || found->second.request.kind != RequestKind::order) return {};
        return std::move(parcels_.extract(found).mapped());
    }
    std::vector<Parcel> take_orders(AccountId account, InstrumentId instrument) {
        return take_if([&](const OrderRequest& each) {
            return each.kind == RequestKind::order && each.account == account &&
                   (instrument == any_instrument || each.instrument == instrument);
        });
    }
    void withdraw(const std::function<bool(AccountId)>& is_stopped) {
        for (auto& [serial, parcel] : parcels_) {
            if (is_stopped(parcel.request.account)) parcel.request.expires = withdrawn;
        }
    }

private:
    std::vector<Parcel> take_if(const std::function<bool(const OrderRequest&)>& test) {
        std::vector<Parcel> taken;
        for (auto next = parcels_.begin(); next != parcels_.end();) {
            const auto each = next++;
            if (test(each->second.request))
                taken.push_back(std::move(parcels_.extract(each).mapped()));
        }
        return taken;
    }

    std::map<std::uint32_t, std::uint64_t> sent_through_;  // By connection.
    std::map<std::uint64_t, Parcel> parcels_;              // By serial.
};

}  // namespace headroom::gateway
