// Numbers an exchange's fills, totals them, and puts them on the drop copies, badly if asked to.
#pragma once

#include <functional>

#include "base/split_map.h"
#include "protocol/moves.h"
#include "protocol/reference.h"
#include "protocol/settings.h"
#include "protocol/traders.h"
#include "venue/control.h"
#include "venue/drop_copy.h"
#include "venue/observer.h"

namespace headroom::venue {

class Clearing {
public:
    struct Saved {
        std::vector<DropCopy::Saved> drop_copies;
        std::vector<NetFill> net_fills;
    };

    Clearing(Host& host, const Topology& topology, ExchangeObserver& observer);

    // Each fill then says which holder of its account's place `reference` has.
    void name_holders_by(const Reference& reference) { editions_ = reference_ = &reference; }
    // See edition_at_loss.h. The call above does this too.
    void follow_editions_of(const Reference& reference) { editions_ = &reference; }
    void watch_fills(std::function<void(AccountId, InstrumentId)> watcher) {
        watcher_ = std::move(watcher);
    }
    // The fills that follow come of the venue's report with these ids.
    void name_fills(VenueIds ids) { source_ = std::move(ids); }
    // `order` is of kind `named`.
    void name_order(const DropEvent& order, VenueIds ids);
    // `fill` has no id yet.
    void on_fill(Instant now, const DropEvent& fill);
    // Ascending. See CountedTraders.
    void count_executions_of(std::vector<TraderKey> traders) { counted_ = std::move(traders); }
    [[nodiscard]] const std::vector<TraderKey>& counted_traders() const { return counted_; }
    // `login` is none if it is closed.
    void on_execution(TraderKey trader, Incarnation login);
    [[nodiscard]] std::uint32_t shard_of(AccountId id) const { return placement_.shard_of(id); }
    [[nodiscard]] const Placement& placement() const { return placement_; }
    void place(std::span<const Placed> rows);
    void on_switch(const SwitchAccounts& message);
    DropCopy& drop_copy(std::uint32_t shard) { return drop_copies_[shard]; }
    [[nodiscard]] const DropCopy& drop_copy(std::uint32_t shard) const {
        return drop_copies_[shard];
    }
    void flush(Instant now);

    void set_mischief(const Mischief& mischief) { mischief_ = mischief; }
    [[nodiscard]] Duration delay() const { return mischief_.delay; }
    bool happens(double chance);
    // From 0 to `most`.
    std::uint64_t draw(std::uint64_t most) { return host_.random() % (most + 1); }
    void stall_until(Instant until) { stalled_until_ = until; }

    [[nodiscard]] std::uint64_t fills() const;
    [[nodiscard]] std::uint64_t backlog() const;
    [[nodiscard]] std::vector<NetFill> net_fills() const;
    [[nodiscard]] Quantity net_fills_of(AccountId account, InstrumentId instrument) const;
    [[nodiscard]] Saved save() const;
    // `saved` may lack the drop copies of added shards.
    void restore(const Saved& saved);

private:
    void book(Instant now, DropEvent fill, EventKind kind, bool late);
    [[nodiscard]] DropEvent with_full_id(DropEvent event) const;
    Quantity& net_fill(AccountId account, InstrumentId instrument);

    Host& host_;
    Topology topology_;
    Placement placement_{topology_};
    ExchangeObserver& observer_;
    const Reference* reference_ = nullptr;
    const Reference* editions_ = nullptr;
    std::uint32_t edition_at_loss_ = 0;
    std::function<void(AccountId, InstrumentId)> watcher_;
    std::vector<DropCopy> drop_copies_;
    SplitMap<Quantity> net_fills_;
    std::optional<VenueIds> source_;
    std::vector<TraderKey> counted_;
    Mischief mischief_;
    Instant stalled_until_;
};

}  // namespace headroom::venue
