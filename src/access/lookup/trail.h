// Follows one incarnation's orders in an account that has moved between shards.
//
// A shard restates where its moved accounts are just before each gateway joins, and before each is
// sealed. So a move from before the incarnation only says where to start reading. For a move in its
// life, the giver's journal up to the release and the receiver's from the adoption are read as one.
#pragma once

#include "journal/reader.h"
#include "records/shard_records.h"

namespace headroom::lookup {

using OpenReader = std::function<std::unique_ptr<journal::Reader>(
    journal::JournalId, journal::Index first, journal::Sieve)>;

struct Hop {
    std::uint32_t receiver = 0;
    std::uint64_t number = 0;

    friend auto operator<=>(Hop, Hop) = default;
};
struct Trail {
    std::uint32_t first_shard = 0;
    std::vector<Hop> hops;

    friend auto operator<=>(const Trail&, const Trail&) = default;
};

// What a trail's entries say of moves.
class Custody {
public:
    explicit Custody(Incarnation incarnation) : incarnation_(incarnation) {}

    template <class Record>
    void take(const Record& /*record*/) {}
    void take(const records::Joined& record) { joined_ |= record.incarnation == incarnation_; }
    void take(const records::Sealed& record) { sealed_ |= record.incarnation == incarnation_; }
    void take(const records::MovesRestated& record);
    void take(const records::AccountsReleased& record);

    // If the account has left the end of `trail` after so many `moves`, it brings both up to date.
    bool follow(AccountId account, Trail& trail, std::uint32_t& moves) const;
    // Every trail that follow() may give for this one.
    [[nodiscard]] std::vector<Trail> beyond(const Trail& trail) const;
    [[nodiscard]] bool was_sealed_before(Hop hop) const;
    // For a trail with no hop. It is sure only of whether that was its own shard.
    [[nodiscard]] std::uint32_t shard_at_seal(AccountId account, std::uint32_t first_shard) const;

private:
    Incarnation incarnation_;
    bool joined_ = false;
    bool sealed_ = false;
    std::vector<Placed> at_joining_;  // These two are ascending.
    std::vector<Placed> at_seal_;
    std::uint32_t shards_at_joining_ = 0;  // A bit for each.
    std::vector<records::AccountsReleased> releases_;
    std::size_t releases_before_seal_ = 0;
};

// Makes the entries of a trail's journals look like those of one shard that always had the account.
class Splicer {
public:
    explicit Splicer(Trail trail) : trail_(std::move(trail)) {}

    // Whose journal comes next, from its start.
    [[nodiscard]] std::uint32_t shard() const {
        return leg_ == 0 ? trail_.first_shard : trail_.hops[leg_ - 1].receiver;
    }
    [[nodiscard]] std::size_t leg() const { return leg_; }
    [[nodiscard]] bool is_on_last_leg() const { return leg_ == trail_.hops.size() && has_account_; }
    [[nodiscard]] bool has_account() const { return has_account_; }
    // The leg may end with it.
    Result<Buffer> splice(Bytes entry);

private:
    Trail trail_;
    std::size_t leg_ = 0;
    bool has_account_ = true;
};

// The sieve must have about_moves().
std::unique_ptr<journal::Reader> open_trail(const OpenReader& open, const Trail& trail,
                                            journal::Sieve sieve);

}  // namespace headroom::lookup
