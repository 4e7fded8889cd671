// Which shard has an account, and where in that shard it is.
//
// An account begins on its first shard, by its id. A table has a row for each that has moved since.
// Only the shards' journals say who owns an account, so a table that is behind only asks in vain.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/settings.h"

namespace headroom {

// An account's shard after so many moves. Of two rows, the one with more is right.
struct Placed {
    AccountId account{};
    std::uint32_t shard = 0;
    std::uint32_t moves = 0;

    friend bool operator==(Placed, Placed) = default;
};

// What a shard's moves have changed since it had had a part in `known` of them.
struct MoveNews {
    std::uint32_t known = 0;
    std::uint32_t count = 0;
    std::vector<Placed> rows;
};

// Accounts go by their ids without a generation.
class Placement {
public:
    explicit Placement(const Topology& topology) : first_shards_(topology.founding_shards()) {}

    [[nodiscard]] std::uint32_t first_shard_of(AccountId id) const {
        return raw(id) % first_shards_;
    }
    [[nodiscard]] std::uint32_t shard_of(AccountId id) const {
        return raw(id) < shards_.size() ? shards_[raw(id)] : first_shard_of(id);
    }
    [[nodiscard]] Placed row_of(AccountId id) const;
    [[nodiscard]] std::vector<Placed> rows() const;  // Ascending.
    // Those of the firm's first so many accounts, ascending.
    [[nodiscard]] std::vector<AccountId> accounts_on(std::uint32_t shard, std::size_t firm) const;
    [[nodiscard]] std::uint64_t moves() const { return taken_; }  // It grows with each row taken.
    // False if it has that move already, or a later one.
    bool take(const Placed& row);

private:
    friend class ShardPlaces;

    std::uint32_t first_shards_;
    std::uint64_t taken_ = 0;
    std::vector<std::uint8_t> shards_;  // By account, up to the last that has moved.
    std::map<AccountId, std::uint32_t> moves_;
};

// Numbers one shard's accounts from zero, in the order of their ids. It never changes, and is cheap
// to copy, so other threads may have it too.
class ShardPlaces {
public:
    ShardPlaces(const Placement& placement, std::uint32_t shard);

    // Also for an account that is yet to be imported.
    [[nodiscard]] bool has(AccountId id) const {
        return raw(id) < listed_ids_ ? lists_->places[raw(id)] != none : raw(id) % step_ == shard_;
    }
    [[nodiscard]] std::size_t place_of(AccountId id) const {
        return raw(id) < listed_ids_ ? lists_->places[raw(id)] : raw(id) / step_ + shift_;
    }
    [[nodiscard]] AccountId account_at(std::size_t place) const {
        return place < listed_places_ ? lists_->accounts[place]
                                      : static_cast<AccountId>((place - shift_) * step_ + shard_);
    }
    // How many it has of the firm's first so many accounts.
    [[nodiscard]] std::size_t count_among(std::size_t firm) const;

private:
    static constexpr std::uint32_t none = UINT32_MAX;
    // Up to the last account that has moved. Later ones follow at even steps.
    struct Lists {
        std::vector<std::uint32_t> places;
        std::vector<AccountId> accounts;
    };

    [[nodiscard]] std::size_t steps_below(std::size_t id) const {
        return shard_ < step_ ? (id + step_ - 1 - shard_) / step_ : 0;
    }

    std::uint32_t shard_;
    std::uint32_t step_;
    std::uint32_t listed_ids_ = 0;
    std::uint32_t listed_places_ = 0;
    std::size_t shift_ = 0;  // It wraps if more have left than have come.
    std::shared_ptr<const Lists> lists_;
};

}  // namespace headroom
