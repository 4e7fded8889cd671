#include "gateway/credit/purses.h"

#include <utility>

namespace headroom::gateway {
namespace {

// Posting takes a cache line from the check thread, so a release of less than this part of what is
// free waits.
constexpr std::int64_t credit_posted_one_in = 8;
// A refused order is expected again for this long after its retry is due.
constexpr Duration wanted_for = 250ms;
// If it has not been served in this time, a smaller one may take its place.
constexpr Duration largest_want_for = 20ms;
// Every purse is posted and reported once in so many turns, however little has changed.
constexpr Duration turn_interval = 50ms;
constexpr std::size_t turns_per_round = 20;
constexpr std::size_t keys_per_turn_min = 32;

}  // namespace

// It subtracts rather than clears, since a check may be about to put back what it took.
CreditPurses::~CreditPurses() {
    for (std::size_t place = 0; place < purses_.size(); ++place) {
        CreditTable::add(table_->lines[place].allowed, Money{} - purses_[place].posted);
        table_->bounds[place].room.store(unlimited);
    }
}

// A slip may be by a tree that only an earlier incarnation has had.
CreditPurses::Purse& CreditPurses::touch(CreditKey key) {
    if (key.place() >= purses_.size()) [[unlikely]]
        purses_.resize(key.place() + 1);
    Purse& purse = purses_[key.place()];
    if (!std::exchange(purse.is_touched, true)) touched_.push_back(key);
    return purse;
}

void CreditPurses::make_due(CreditKey key) {
    if (!std::exchange(purses_[key.place()].is_due, true)) due_.push_back(key);
}

void CreditPurses::post(CreditKey key, Purse& purse) {
    const Money amount = purse.free() - std::exchange(purse.posted, purse.free());
    if (amount != Money{}) CreditTable::add(table_->lines[key.place()].allowed, amount);
}

void CreditPurses::give_back(CreditKey key, Purse& purse, Money keep) {
    // What is not on the table yet needs no race with the check.
    const Money unposted = std::min(purse.free() - std::max(purse.posted, keep), purse.free());
    if (unposted > Money{}) purse.held -= unposted;
    post(key, purse);
    CreditTable::Line& line = table_->lines[key.place()];
    Money amount = line.free() - keep;
    if (amount <= Money{}) return;
    CreditTable::add(line.allowed, Money{} - amount);
    table_->pass_gate();
    const Money spent = std::clamp(Money{} - line.free(), Money{}, amount);
    CreditTable::add(line.allowed, spent);
    amount -= spent;
    purse.held -= amount;
    purse.posted -= amount;
}

void CreditPurses::freeze(CreditKey key) {
    Purse& purse = touch(key);
    if (std::exchange(purse.is_frozen, true)) return;
    give_back(key, purse, {});
    make_due(key);
}

void CreditPurses::freeze_all() {
    tree_.for_each_key([&](CreditKey key) {
        freeze(key);
        purses_[key.place()].open_max = unlimited;
    });
}

void CreditPurses::publish_tree() {
    std::vector<CreditPath> marked = tree_.paths;
    for (CreditPath& path : marked) {
        for (CreditNodeId& node : std::span(path.nodes).first(path.end() - path.begin())) {
            const ByKind limits = tree_.nodes[node].limits;
            for (const CreditKind kind : credit_kinds)
                node |= limits[kind] == unlimited ? CreditTable::lacks(kind) : 0;
        }
    }
    for (std::size_t place = 0; place < table_->paths.size(); ++place) {
        const CreditPath path = place < tree_.path_by_account.size()
                                    ? marked[tree_.path_by_account[place]]
                                    : CreditPath{};
        if (table_->paths[place].load() != path) table_->paths[place].store(path);
    }
    std::vector<std::string> names(tree_.nodes.size());
    std::ranges::transform(tree_.nodes, names.begin(), [](auto& node) { return name_of(node); });
    const std::lock_guard lock(table_->names_mutex);
    table_->names.swap(names);
}

bool CreditPurses::on_tree(const CreditTree& tree) {
    const CreditTree before = std::exchange(tree_, tree);
    if (table_ == nullptr && tree.empty()) return false;
    bool has_other_keys = false;
    bool has_lower = false;
    tree.for_each_key([&](CreditKey key) {
        has_other_keys = has_other_keys || tree.nodes[key.node].born > before.edition;
        has_lower = has_lower || tree.nodes[key.node].lowered > before.edition;
    });
    before.for_each_key([&](CreditKey key) {
        has_other_keys = has_other_keys || !tree.has_since(key, before.edition);
    });
    if (table_ == nullptr) table_ = &holder_.make(accounts_max_);
    if (has_other_keys || has_lower) table_->version.fetch_or(1);
    purses_.resize(std::max(purses_.size(), tree.keys()));
    before.for_each_key([&](CreditKey key) {
        Purse& purse = touch(key);
        if (!tree.has_since(key, before.edition)) {
            purse = {.posted = purse.posted, .is_touched = true, .is_due = purse.is_due};
            post(key, purse);
        } else if (tree.nodes[key.node].lowered > before.edition) {
            freeze(key);
        }
        if (has_other_keys) purse.filled = 0;
        table_->bounds[key.place()].room.store(purse.open_max = unlimited);
    });
    tree.for_each_key(
        [&](CreditKey key) { table_->bounds[key.place()].limit.store(tree.limit_of(key)); });
    publish_tree();
    table_->version.store((table_->version.load() + 1) & ~1U);
    return has_other_keys;
}

void CreditPurses::on_taken(const CreditSlip& slip) {
    CreditTable::for_each_key(slip.path, [&](CreditKey key) {
        Purse& purse = touch(key);
        const Money amount = slip.amount[key.kind];
        purse.posted -= amount;
        if (purse.wanted == Money{} || 2 * amount < purse.wanted) return;
        purse.wanted = {};
        make_due(key);
    });
}

// Whatever no order comes to hold is posted again.
bool CreditPurses::try_to_take(const CreditPath& path, ByKind amount) {
    bool is_free = true;
    CreditTable::for_each_key(path, [&](CreditKey key) {
        if (amount[key.kind] <= Money{}) return;
        CreditTable::Line& line = table_->lines[key.place()];
        touch(key).posted -= amount[key.kind];
        CreditTable::add(line.allowed, Money{} - amount[key.kind]);
        table_->pass_gate();
        is_free = is_free && line.free() >= Money{};
    });
    return is_free;
}

void CreditPurses::on_refusal(Instant now, const CreditSlip& slip) {
    CreditTable::for_each_key(slip.path, [&](CreditKey key) {
        Purse& purse = touch(key);
        if (!purse.is_frozen) post(key, purse);
        const Money amount = slip.amount[key.kind];
        if (amount <= purse.free() || amount == Money{}) return;
        if (amount < purse.wanted && now - purse.wanted_at < largest_want_for) return;
        if (std::exchange(purse.wanted_at, now) == Instant{}) wanting_.push_back(key);
        if (std::exchange(purse.wanted, amount) != amount) make_due(key);
    });
}

// What the order's other limits have kept for it is not needed after all.
void CreditPurses::on_block(const CreditSlip& slip) {
    CreditTable::for_each_key(slip.path, [&](CreditKey key) {
        Purse& purse = touch(key);
        if (purse.wanted == Money{} || purse.wanted != slip.amount[key.kind]) return;
        purse.wanted = {};
        make_due(key);
    });
}

void CreditPurses::hold(const CreditPath& path, ByKind amount) {
    CreditTable::for_each_key(path,
                              [&](CreditKey key) { touch(key).open += amount[key.kind].micros; });
}

void CreditPurses::release_since(std::uint32_t edition, const CreditPath& path, ByKind amount) {
    CreditTable::for_each_key(path, [&](CreditKey key) {
        if (tree_.has_since(key, edition)) touch(key).open -= amount[key.kind].micros;
    });
}

void CreditPurses::add_fill(const CreditPath& path, ByKind amount) {
    CreditTable::for_each_key(path,
                              [&](CreditKey key) { touch(key).filled += amount[key.kind].micros; });
}

void CreditPurses::end_fill(const CreditPath& path, ByKind amount) {
    CreditTable::for_each_key(path, [&](CreditKey key) {
        Purse& purse = touch(key);
        purse.filled -= amount[key.kind].micros;
        purse.held = std::max(purse.held - amount[key.kind], Money{});
    });
}

// Another shard may have brought a later edition than the home had when it wrote this.
void CreditPurses::on_update(const CreditUpdate& update) {
    for (const CreditGrant& grant : update.grants) {
        if (!tree_.has_since(grant.key, update.edition)) continue;
        Purse& purse = touch(grant.key);
        purse.held += grant.added;
        purse.held_told += grant.added;
        const bool is_watched = grant.is_watched != 0;
        if (!std::exchange(purse.is_watched, is_watched) && is_watched) make_due(grant.key);
        if (update.edition == tree_.edition) purse.open_max = grant.open_max;
        if (purse.is_frozen && grant.is_frozen == 0) {
            purse.is_frozen = update.edition < tree_.nodes[grant.key.node].lowered;
            make_due(grant.key);
        }
        if (grant.is_frozen != 0) freeze(grant.key);
        if (grant.keep != unlimited) {
            give_back(grant.key, purse, grant.keep);
            make_due(grant.key);
        } else if (!purse.is_frozen) {
            post(grant.key, purse);
        }
    }
}

void CreditPurses::settle(CreditKey key, Purse& purse) {
    if (purse.is_frozen) give_back(key, purse, {});
    const Money open = bounded(purse.open);
    const Money free = purse.free();
    const Money unposted = free - purse.posted;
    if (unposted < Money{} || unposted.micros > free.micros / credit_posted_one_in ||
        purse.wanted != Money{})
        post(key, purse);
    const Money room =
        purse.open_max == unlimited ? unlimited : std::max(purse.open_max - open, Money{});
    table_->bounds[key.place()].room.store(room, std::memory_order_release);

    const Money free_told = purse.held_told - purse.used_told;
    const std::int64_t band =
        purse.is_watched ? 0 : std::max(free_told, Money{}).micros / credit_band_one_in;
    const auto differs = [&](Money a, Money b) { return std::abs((a - b).micros) > band; };
    if (differs(free, free_told) || differs(open, purse.open_told) ||
        differs(purse.held, purse.held_told) || (free < purse.wanted && purse.wanted <= free_told))
        make_due(key);
}

void CreditPurses::settle() {
    for (const CreditKey key : touched_) {
        Purse& purse = purses_[key.place()];
        purse.is_touched = false;
        settle(key, purse);
    }
    touched_.clear();
}

void CreditPurses::on_tick(Instant now, Duration retry_after) {
    if (now < turn_due_) return;
    turn_due_ = now + turn_interval;
    std::erase_if(wanting_, [&](CreditKey key) {
        Purse& purse = purses_[key.place()];
        if (now < purse.wanted_at + retry_after + wanted_for) return false;
        if (std::exchange(purse.wanted, {}) != Money{}) make_due(key);
        purse.wanted_at = {};
        return true;
    });
    const std::size_t keys = tree_.keys();
    for (auto left = std::min(keys, keys / turns_per_round + keys_per_turn_min); left > 0; --left) {
        turn_ = (turn_ + 1) % keys;
        const CreditKey key{static_cast<CreditNodeId>(turn_ / 2), credit_kinds[turn_ % 2]};
        Purse& purse = purses_[turn_];
        if (purse.held == purse.held_told && purse.used() == purse.used_told &&
            purse.open == purse.open_told.micros && purse.posted == purse.free())
            continue;
        post(key, purse);
        make_due(key);
    }
}

void CreditPurses::report_all() {
    tree_.for_each_key([&](CreditKey key) {
        Purse& purse = touch(key);
        purse.held_told = purse.used_told = purse.open_told = {};
        purse.open_max = unlimited;
        purse.is_watched = false;
        if (purse.held != Money{} || purse.used() != Money{} || purse.wanted != Money{} ||
            purse.is_frozen)
            make_due(key);
    });
}

void CreditPurses::take_usage(std::vector<CreditUsage>& usage) {
    for (const CreditKey key : due_) {
        Purse& purse = purses_[key.place()];
        purse.is_due = false;
        usage.push_back({.key = key,
                         .is_frozen = purse.is_frozen,
                         .is_watched = purse.is_watched,
                         .change = purse.held - std::exchange(purse.held_told, purse.held),
                         .used = purse.used_told = purse.used(),
                         .open = purse.open_told = bounded(purse.open),
                         .wanted = purse.wanted});
    }
    due_.clear();
}

}  // namespace headroom::gateway
