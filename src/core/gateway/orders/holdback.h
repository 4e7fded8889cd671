// Approved orders whose caller must first save something of its own, such as their names.
//
// Only connections that have asked for it wait, and none waits for another. Each one's orders
// leave in the order of their approvals, but one that is let ahead waits only for those on its own
// underlying, so that no hedge overtakes what it hedges. No cancel waits: one for an order that is
// still here ends it here. An amend stays, and its exchange then rejects it. What is not let go in
// time ends here too.
#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <vector>

#include "gateway/orders/router.h"

namespace headroom::gateway {

class Holdback {
public:
    using Parcel = Router::Parcel;
    using Underlying = std::uint32_t;

    [[nodiscard]] bool is_used() const { return !lines_.empty(); }
    [[nodiscard]] bool holds(std::uint32_t connection, std::uint64_t sequence,
                             Underlying underlying) const {
        const auto found = lines_.find(connection);
        if (found == lines_.end()) return false;
        const Line& line = found->second;
        if (!line.is_let_ahead(sequence))
            return sequence > line.sent_through || !line.parcels.empty();
        return line.parcels.size() > overtaken_max ||
               std::ranges::any_of(line.parcels, [&](const auto& each) {
                   return each.second.underlying == underlying;
               });
    }
    void let_ahead(std::uint32_t connection, std::uint64_t sequence) {
        const auto line = lines_.find(connection);
        if (line != lines_.end()) line->second.ahead.push_back(sequence);
    }
    // The highest serial, up to `last`, below which nothing waits here.
    [[nodiscard]] std::uint64_t passed_of(std::uint64_t last) const {
        for (const auto& [connection, line] : lines_) {
            if (!line.parcels.empty()) last = std::min(last, line.parcels.begin()->first - 1);
        }
        return last;
    }
    void add(Parcel parcel) {
        lines_.at(parcel.request.connection)
            .parcels.emplace(parcel.request.serial, std::move(parcel));
    }
    // Gives those that may now leave.
    std::vector<Parcel> send_through(std::uint32_t connection, std::uint64_t sequence) {
        Line& line = lines_[connection];
        line.sent_through = std::max(line.sent_through, sequence);
        std::vector<Parcel> free;
        line.move_free(free);
        line.ahead.erase(line.ahead.begin(), std::ranges::upper_bound(line.ahead, sequence));
        if (sequence == UINT64_MAX) lines_.erase(connection);
        return free;
    }
    // Those that have waited only behind one that has ended here.
    std::vector<Parcel> take_free() {
        std::vector<Parcel> free;
        for (auto& [connection, line] : lines_) line.move_free(free);
        return free;
    }
    // Call it at each tick. It takes those that an earlier call saw by `came_by`.
    std::vector<OrderRequest> take_older(Instant came_by, Instant now) {
        std::vector<OrderRequest> taken;
        for (auto& [connection, line] : lines_) {
            auto& [sent_through, ahead, parcels, seen] = line;
            const std::uint64_t first = parcels.empty() ? UINT64_MAX : parcels.begin()->first;
            for (; !seen.empty() && (seen.front().at <= came_by || seen.front().last < first);
                 seen.pop_front()) {
                while (!parcels.empty() && parcels.begin()->first <= seen.front().last)
                    taken.push_back(parcels.extract(parcels.begin()).mapped().request);
            }
            if (!parcels.empty() && (seen.empty() || seen.back().last < parcels.rbegin()->first))
                seen.push_back({now, parcels.rbegin()->first});
        }
        return taken;
    }

    std::optional<Parcel> take_order(std::uint64_t serial) {
        for (auto& [connection, line] : lines_) {
            const auto found = line.parcels.find(serial);
            if (found != line.parcels.end() && found->second.request.kind == RequestKind::order) {
                return std::move(line.parcels.extract(found).mapped());
            }
        }
        return std::nullopt;
    }
    std::vector<Parcel> take_orders(AccountId account, InstrumentId instrument) {
        std::vector<Parcel> taken;
        for (auto& [connection, line] : lines_) {
            std::erase_if(line.parcels, [&](const auto& each) {
                const OrderRequest& request = each.second.request;
                const bool is_named =
                    request.kind == RequestKind::order && request.account == account &&
                    (instrument == any_instrument || request.instrument == instrument);
                if (is_named) taken.push_back(each.second);
                return is_named;
            });
        }
        return taken;
    }
    void withdraw(const Router::IsStopped& is_stopped) {
        for (auto& [connection, line] : lines_) {
            for (auto& [serial, parcel] : line.parcels) {
                if (is_stopped(parcel.request, parcel.venue, parcel.labels))
                    parcel.request.expires = withdrawn;
            }
        }
    }

private:
    // So that no order costs a look at thousands.
    static constexpr std::size_t overtaken_max = 256;

    struct Seen {
        Instant at;
        std::uint64_t last = 0;  // A serial.
    };
    struct Line {
        std::uint64_t sent_through = 0;
        std::deque<std::uint64_t> ahead;          // Sequences, ascending.
        std::map<std::uint64_t, Parcel> parcels;  // By serial.
        std::deque<Seen> seen;

        [[nodiscard]] bool is_let_ahead(std::uint64_t sequence) const {
            return !ahead.empty() &&
                   (ahead.back() == sequence || std::ranges::binary_search(ahead, sequence));
        }
        void move_free(std::vector<Parcel>& free) {
            while (!parcels.empty() &&
                   parcels.begin()->second.request.client_sequence <= sent_through) {
                free.push_back(std::move(parcels.extract(parcels.begin()).mapped()));
            }
            std::vector<Underlying> waiting;
            for (auto next = parcels.begin();
                 !ahead.empty() && next != parcels.end() && waiting.size() <= overtaken_max;) {
                const auto each = next++;
                const OrderRequest& request = each->second.request;
                if (is_let_ahead(request.client_sequence) &&
                    std::ranges::find(waiting, each->second.underlying) == waiting.end()) {
                    free.push_back(std::move(parcels.extract(each).mapped()));
                } else {
                    waiting.push_back(each->second.underlying);
                }
            }
        }
    };

    std::map<std::uint32_t, Line> lines_;  // By connection.
};

}  // namespace headroom::gateway
