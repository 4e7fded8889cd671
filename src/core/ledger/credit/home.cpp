#include "ledger/credit/home.h"

#include "base/invariant.h"
#include "ledger/credit/tuning.h"

namespace headroom::ledger {

using namespace credit_tuning;

bool CreditHome::on_message(Instant now, NodeId from, Frame frame) {
    Host& host = office_.host;
    return office_.shard == credit_home && (host.dispatch<CreditStatement>(frame, [&](auto& each) {
               on_statement(now, from, each);
           }) || host.dispatch<CreditCall>(frame, [&](CreditCall call) {
               on_leader(from, call.shard, call.epoch);
           }) || host.dispatch<CreditQuery>(frame, [&](CreditQuery) {
               office_.send(from, view());
           }));
}

void CreditHome::make_due(CreditKey key) {
    if (!std::exchange(pools_[key.place()].is_due, true)) due_.push_back(key);
}

void CreditHome::make_all_due() {
    book().tree.for_each_key([&](CreditKey key) { make_due(key); });
}

// Gateways forget all advice with each edition.
void CreditHome::follow_tree(Instant now) {
    const CreditTree& tree = book().tree;
    if (edition_ == tree.edition || office_.shard != credit_home) return;
    if (pools_.empty()) {
        for (Shard& shard : shards_) shard = {.priced_at = now};
    }
    std::vector<CreditPool> before = std::exchange(pools_, std::vector<CreditPool>(tree.keys()));
    tree.for_each_key([&](CreditKey key) {
        if (!tree.has_since(key, edition_)) return;
        std::vector<CreditStake>& stakes = pools_[key.place()].stakes;
        stakes = std::move(before[key.place()].stakes);
        for (CreditStake& stake : stakes) stake.open_max = unlimited;
    });
    edition_ = tree.edition;
    due_.clear();
    make_all_due();
}

void CreditHome::set_claim(CreditKey key, std::uint32_t holder) {
    const std::vector<CreditStake>& stakes = pools_[key.place()].stakes;
    const Money claim = holder < stakes.size() ? stakes[holder].claim() : Money{};
    if (claim != book().claim_of(key, holder))
        office_.commit(records::CreditClaimed{key, holder, claim});
}

std::uint32_t CreditHome::enter(Incarnation incarnation) {
    if (book().holder_of(incarnation) == book().holders.size())
        office_.commit(records::CreditCounted{incarnation});
    borrowers_.resize(book().holders.size());
    return book().holder_of(incarnation);
}

void CreditHome::forget(std::uint32_t holder) {
    borrowers_[holder] = {};
    for (CreditPool& pool : pools_) {
        if (holder < pool.stakes.size()) pool.stakes[holder] = {};
    }
}

void CreditHome::on_report(Instant now, Seat seat, const BudgetReport& report) {
    const bool is_first = report.sequence == 0;
    if (is_first) sessions_.all()[seat].credit.clear();
    const CreditTree& tree = book().tree;
    if (office_.shard != credit_home || tree.empty() || (report.credit.empty() && !is_first))
        return;
    follow_tree(now);
    const std::uint32_t holder = enter(report.incarnation);
    if (is_first) forget(holder);
    for (const auto& [edition, is_whole, usages] : report.credit) {
        for (const CreditUsage& usage : usages) {
            if (!tree.has_since(usage.key, edition)) continue;
            std::vector<CreditStake>& stakes = pools_[usage.key.place()].stakes;
            stakes.resize(borrowers_.size());
            stakes[holder].take(now, usage);
            set_claim(usage.key, holder);
            make_due(usage.key);
        }
        if (std::exchange(borrowers_[holder].edition, edition) != edition) make_all_due();
        if (is_whole != 0 && edition > book().holders[holder].counted)
            office_.commit(records::CreditCounted{report.incarnation, edition});
    }
    if (is_first) tree.for_each_key([&](CreditKey key) { set_claim(key, holder); });
}

void CreditHome::on_leader(NodeId from, std::uint64_t shard, std::uint64_t epoch) {
    if (shard >= leaders_.size() || epoch < leaders_[shard].epoch) return;
    leaders_[shard].node = from;
    leaders_[shard].epoch = epoch;
}

// A gateway may have dropped fills by the last statement, so none from an earlier leader follows
// it.
void CreditHome::on_statement(Instant now, NodeId from, const CreditStatement& statement) {
    const CreditPoll& poll = statement.poll;
    if (poll.epoch != office_.epoch || poll.shard >= shards_.size()) return;
    follow_tree(now);
    Shard& shard = shards_[poll.shard];
    const auto latest_of = [](const Shard& each) -> const CreditStatement& {
        return each.next ? *each.next : each.statement;
    };
    if (std::pair{statement.epoch, poll.number} <=
        std::pair{latest_of(shard).epoch, latest_of(shard).poll.number}) {
        return;
    }
    shard.next = statement;
    on_leader(from, poll.shard, statement.epoch);
    leaders_[poll.shard].search_due = std::max(now, poll_due_) + search_interval;
    // Otherwise some account would be in both of two statements, or in neither.
    std::uint64_t balance = 0;
    for (const Shard& each : shards_) balance += latest_of(each).move_balance;
    if (balance != 0) return;
    for (Shard& each : shards_) {
        if (each.next) take_statement(now, each);
    }
}

bool CreditHome::is_unused(const Shard& shard) const {
    return shard.statement.moves == 0 &&
           &shard - shards_.data() >= office_.settings.topology.founding_shards();
}

void CreditHome::take_statement(Instant now, Shard& shard) {
    const CreditStatement& statement = shard.statement = *std::exchange(shard.next, std::nullopt);
    const auto number = static_cast<std::uint16_t>(statement.poll.shard);
    if (statement.has_prices != 0) shard.priced_at = now;

    const std::uint32_t exchanges = office_.books.exchanges();
    for (const CreditSeat& seat : statement.seats) {
        const std::uint32_t holder = book().holder_of(seat.incarnation);
        if (holder >= borrowers_.size()) continue;
        Borrower& borrower = borrowers_[holder];
        borrower.booked.resize(shards_.size() * exchanges);
        for (std::uint16_t exchange = 0; exchange < exchanges && exchange < seat.booked.size();
             ++exchange) {
            const BookedTotal booked{seat.booked[exchange], statement.moves, exchange, number};
            BookedTotal& told = borrower.booked[exchange * shards_.size() + number];
            if ((statement.gaps >> exchange & 1) == 0 && std::exchange(told, booked) != booked)
                borrower.has_new_bookings = true;
        }
    }
}

// Its logins are closed, so whatever seat it takes after this poll can have no orders.
bool CreditHome::is_counted_everywhere(std::uint32_t holder) const {
    return std::ranges::all_of(shards_, [&](const Shard& shard) {
        if (is_unused(shard)) return true;
        return shard.statement.poll.number >= borrowers_[holder].gone_by &&
               std::ranges::count(shard.statement.seats, book().holders[holder].incarnation,
                                  &CreditSeat::incarnation) == 0;
    });
}

void CreditHome::release(std::uint32_t holder) {
    const Incarnation incarnation = book().holders[holder].incarnation;
    const bool is_valued = std::ranges::all_of(shards_, [&](const Shard& shard) {
        return std::ranges::count(shard.statement.unvalued, incarnation) == 0;
    });
    if (is_valued) {
        office_.commit(records::CreditReleased{incarnation});
        forget(holder);
        return make_all_due();
    }
    if (std::exchange(borrowers_[holder].claims_only_value, true)) return;
    book().tree.for_each_key([&](CreditKey key) {
        if (key.kind != CreditKind::margin) return;
        std::vector<CreditStake>& stakes = pools_[key.place()].stakes;
        if (holder < stakes.size()) stakes[holder] = {};
        set_claim(key, holder);
        make_due(key);
    });
}

void CreditHome::follow_borrowers(Instant now) {
    borrowers_.resize(book().holders.size());
    for (std::uint32_t holder = 0; holder < borrowers_.size(); ++holder) {
        const Incarnation incarnation = book().holders[holder].incarnation;
        if (incarnation == Incarnation{}) continue;
        Borrower& borrower = borrowers_[holder];
        std::optional<Seat> seat = office_.books.seat_of(incarnation);
        if (!seat && borrower.gone_by == 0) borrower.gone_by = polls_ + 1;
        if (!seat && is_counted_everywhere(holder)) {
            release(holder);
        } else if (seat) {
            const Session& session = sessions_.all()[*seat];
            if (!sessions_.is_responsive(now, session) || sessions_.is_deaf(now, session))
                seat.reset();
        }
        if (std::exchange(borrower.seat, seat) != seat) make_all_due();
        if (seat && std::exchange(borrower.has_new_bookings, false)) {
            std::erase(update_for(*seat).booked = borrower.booked, BookedTotal{});
        }
    }
}

std::uint32_t CreditHome::edition_counted() const {
    std::uint64_t edition = edition_;
    for (const Shard& shard : shards_) {
        if (is_unused(shard)) continue;
        edition = std::min<std::uint64_t>(edition, shard.statement.edition);
        for (const CreditSeat& seat : shard.statement.seats) {
            if (seat.joined_in >= edition) continue;
            const std::uint32_t holder = book().holder_of(seat.incarnation);
            const auto counted =
                holder < book().holders.size() ? book().holders[holder].counted : 0;
            edition = std::min(edition, std::max<std::uint64_t>(seat.joined_in, counted));
        }
    }
    return static_cast<std::uint32_t>(edition);
}

void CreditHome::follow_shards(Instant now) {
    bool can_prove = true;
    bool has_changed = false;
    for (Shard& shard : shards_) {
        if (is_unused(shard)) continue;
        const bool is_stale = now - shard.priced_at > statement_age_max;
        has_changed = std::exchange(shard.is_stale, is_stale) != is_stale || has_changed;
        can_prove = can_prove && !is_stale && shard.statement.edition == edition_;
    }
    const std::uint32_t counted = counted_ == edition_ ? counted_ : edition_counted();
    has_changed = std::exchange(counted_, counted) != counted || has_changed;
    if (std::exchange(can_prove_, can_prove) != can_prove || has_changed) make_all_due();
    if (now < poll_due_) return;

    const CreditTree& tree = book().tree;
    poll_due_ = now + poll_interval + std::ssize(pools_) * poll_interval_per_key;
    tree.for_each_key([&](CreditKey key) {
        const CreditPool& pool = pools_[key.place()];
        const Booked booked = booked_of(key);
        const double ignored =
            pool.watched_until != Instant{} ? 0 : ignored_part * to_double(pool.spare);
        if (std::abs(to_double(booked.most - pool.booked.most)) > ignored ||
            std::abs(to_double(booked.least - pool.booked.least)) > ignored ||
            (booked.most - pool.booked.most > pool.unlent) != (pool.unlent < Money{}))
            make_due(key);
    });
    poll_shards(now);
}

void CreditHome::poll_shards(Instant now) {
    const Topology& topology = office_.settings.topology;
    CreditPoll poll{.epoch = office_.epoch, .number = ++polls_};
    const bool is_any_gone = std::ranges::any_of(borrowers_, &Borrower::gone_by);
    for (; poll.shard < topology.shards; ++poll.shard) {
        poll.is_roll_call = is_any_gone || shards_[poll.shard].statement.poll.number == 0;
        Leader& leader = leaders_[poll.shard];
        if (leader.node) office_.host.send(*leader.node, poll);
        if (now < leader.search_due) continue;
        leader.search_due = now + search_interval;
        for (NodeId node{Role::ledger, 0}; node.index < topology.ledgers; ++node.index) {
            if (node != leader.node) office_.host.send(node, poll);
        }
    }
}

Booked CreditHome::booked_of(CreditKey key) const {
    WideMicros most = 0;
    WideMicros least = 0;
    for (const Shard& shard : shards_) {
        const CreditStatement& statement = shard.statement;
        if (book().tree.nodes[key.node].born > statement.edition ||
            key.place() >= statement.sums.size())
            continue;
        most += statement.sums[key.place()].most.micros;
        least += statement.sums[key.place()].least.micros;
    }
    return {bounded(most), bounded(least)};
}

Money CreditHome::unlent_of(CreditKey key, Money booked) const {
    WideMicros unlent = (book().tree.limit_of(key) - booked).micros;
    for (const Money claim : book().claims[key.place()]) unlent -= claim.micros;
    return bounded(unlent);
}

CreditUpdate& CreditHome::update_for(Seat seat) {
    std::vector<CreditUpdate>& updates = sessions_.all()[seat].credit;
    if (updates.empty() || updates.back().edition != edition_) updates.push_back({edition_});
    return updates.back();
}

// A shard that has no prices may have any margin by now.
void CreditHome::share(Instant now, CreditKey key) {
    const std::uint32_t born = book().tree.nodes[key.node].born;
    const auto is_unknown = [&](const Shard& shard) {
        const std::vector<Booked>& sums = shard.statement.sums;
        return shard.is_stale && (key.place() >= sums.size() || sums[key.place()].most != Money{});
    };
    const bool must_freeze = (key.kind == CreditKind::margin || born > counted_) &&
                             std::ranges::any_of(shards_, is_unknown);
    CreditPool& pool = pools_[key.place()];
    pool.booked = booked_of(key);
    const CreditRoom room{
        .unlent = unlent_of(key, pool.booked.most),
        .unbooked = can_prove_ ? book().tree.limit_of(key) - pool.booked.least : unlimited,
        .must_freeze = must_freeze};
    if (born > counted_ && !must_freeze && room.unlent >= Money{}) return;

    reached_.clear();
    for (std::uint32_t holder = 0; holder < borrowers_.size(); ++holder) {
        if (borrowers_[holder].seat && borrowers_[holder].edition == edition_)
            reached_.push_back(holder);
    }
    pool.stakes.resize(borrowers_.size());
    shares_.clear();
    share_out(now, room, reached_, pool, shares_);
    for (auto& [holder, grant] : shares_) {
        grant.key = key;
        set_claim(key, holder);
        update_for(borrowers_[holder].seat.value_or(0)).grants.push_back(grant);
    }
    pool.unlent = unlent_of(key, pool.booked.most);
    INVARIANT(pool.unlent >= std::min(room.unlent, Money{}));
}

void CreditHome::on_tick(Instant now) {
    follow_tree(now);
    if (pools_.empty()) return;
    follow_borrowers(now);
    follow_shards(now);
    for (std::size_t work = 0; !due_.empty() && work < stakes_per_call; due_.pop_front()) {
        pools_[due_.front().place()].is_due = false;
        share(now, due_.front());
        work += borrowers_.size() + 1;
    }
}

CreditView CreditHome::view() const {
    const CreditTree& tree = book().tree;
    CreditView view{.rows = book().rows,
                    .uses = std::vector<CreditUse>(book().rows.size()),
                    .is_whole = tree.empty() || (can_prove_ && counted_ == tree.edition)};
    if (edition_ != tree.edition) return view;
    std::map<std::pair<CreditLevel, std::string_view>, std::size_t> rows;
    for (const CreditRow& row : book().rows) rows.try_emplace({row.level, row.name}, rows.size());
    tree.for_each_key([&](CreditKey key) {
        const std::vector<CreditStake>& stakes = pools_[key.place()].stakes;
        WideMicros open = 0;
        WideMicros held = 0;
        for (std::uint32_t holder = 0; holder < book().holders.size(); ++holder) {
            // An ended gateway's orders are among what is booked.
            const bool is_known = holder < stakes.size() && borrowers_[holder].gone_by == 0;
            const Money own = is_known ? stakes[holder].open : Money{};
            open += own.micros;
            if (holder >= borrowers_.size() || !borrowers_[holder].seat)
                held += std::max(book().claim_of(key, holder) - own, Money{}).micros;
        }
        const CreditNode& node = tree.nodes[key.node];
        CreditUse& use = view.uses[rows.at({node.level, node.name})];
        use.booked[key.kind] = booked_of(key).most;
        use.open[key.kind] = bounded(open);
        use.held[key.kind] = bounded(held);
    });
    return view;
}

}  // namespace headroom::ledger
