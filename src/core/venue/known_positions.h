// The positions that ledgers have told an exchange of, brought up to its own latest fill.
#pragma once

#include <map>
#include <set>

#include "protocol/positions.h"
#include "venue/clearing.h"

namespace headroom::venue {

class KnownPositions {
public:
    using Key = std::pair<AccountId, InstrumentId>;
    struct Saved {
        AccountId account{};
        InstrumentId instrument{};
        Quantity less_net_fills = 0;
        Instant read_at;
        std::uint64_t edition = 0;
    };

    explicit KnownPositions(Clearing& clearing) : clearing_(clearing) {
        clearing.watch_fills([this](AccountId account, InstrumentId id) {
            make_due({account, id});
        });
    }
    KnownPositions(const KnownPositions&) = delete;
    KnownPositions& operator=(const KnownPositions&) = delete;

    // Each becomes due. The shard must exist.
    void on_told(Instant now, const HeldPositions& told);
    // From the first call on, a shard's positions grow old only while it is heard. A silent one
    // can't tell of a change, and its last word, with this node's own fills, is then the best that
    // there is.
    void on_shard_heard(Instant now, std::uint32_t shard) { heard_at_[shard] = now; }
    // The positions of earlier editions are no longer believed.
    void on_edition(std::uint32_t edition) { edition_ = std::max(edition_, edition); }
    void on_corrections(const CorrectionsInUse& used);
    [[nodiscard]] std::optional<Quantity> of(Instant now, const Key& key) const;

    // Its orders have changed, and need a look if the position is known.
    void make_due(const Key& key) {
        if (!known_.empty() && known_.contains(key)) due_.insert(key);
    }
    // Those that are due, and not resting.
    std::vector<Key> take_due(Instant now);
    [[nodiscard]] bool is_resting(Instant now, const Key& key) const;
    // So that looks at very many orders take a small part of the exchange's time.
    void rest_after_look(Instant now, const Key& key, std::size_t orders);

    // A running exchange goes on from each of its checkpoints, and can't wait to be told again.
    [[nodiscard]] std::vector<Saved> save(Instant now) const;
    // If they `outlast_silence`, each shard counts as silent since its last word.
    void restore(Instant now, std::span<const Saved> saved, bool outlast_silence);
    // For positions whose times are of another clock. Each stands only until its shard is heard,
    // and judges no order for the length of `rest`. save() has only those that had none.
    void inherit(Instant now, std::span<const Saved> saved, Duration rest);
    [[nodiscard]] std::vector<Saved> believed(Instant now) const;

private:
    struct Known {
        Quantity less_net_fills = 0;
        Instant read_at;
        Instant rests_until;
        std::uint32_t edition = 0;
        std::uint32_t shard = UINT32_MAX;
        bool rests_as_inherited = false;
    };

    Clearing& clearing_;
    std::map<Key, Known> known_;
    std::set<Key> due_;
    std::map<AccountId, std::uint32_t> editions_;  // Of the accounts that have been corrected.
    std::map<std::uint32_t, Instant> heard_at_;
    Instant sweep_at_;
    std::uint32_t edition_ = 0;
};

}  // namespace headroom::venue
