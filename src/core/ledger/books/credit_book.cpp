#include "ledger/books/credit_book.h"

#include <map>
#include <set>

#include "protocol/reference.h"

namespace headroom::ledger {

// A new day has an edition of its own, which ends every block that rests on the last day's trades.
void CreditBook::regrow(const Reference& reference, bool needs_edition) {
    CreditTree next = grow_tree(tree, rows, reference);
    const bool is_same = next.nodes == tree.nodes && next.paths == tree.paths &&
                         next.path_by_account == tree.path_by_account;
    if (is_same && (!needs_edition || tree.empty())) return;
    tree.for_each_key([&](CreditKey key) {
        if (!next.has_since(key, tree.edition)) claims[key.place()].clear();
    });
    tree = std::move(next);
    claims.resize(tree.keys());
}

bool CreditBook::follow_names(const Reference& reference) {
    std::set<std::string> taken;  // By the rows of accounts that have left.
    for (const CreditRow& row : rows) {
        if (row.level == CreditLevel::account && !reference.is_current(row.account))
            taken.insert(row.name);
    }
    std::map<std::string, std::string> renames;
    for (CreditRow& row : rows) {
        if (row.level != CreditLevel::account || !reference.is_current(row.account)) continue;
        const std::string name(reference.account_name(without_generation(row.account)));
        if (name != row.name && !taken.contains(name))
            renames.emplace(std::exchange(row.name, name), name);
    }
    for (CreditNode& node : tree.nodes) {
        const auto found = renames.find(node.name);
        if (node.level == CreditLevel::account && found != renames.end()) node.name = found->second;
    }
    return !renames.empty();
}

void CreditBook::add_trade(std::size_t place, Money value) {
    if (place >= traded.size()) traded.resize(place + 1);
    traded[place] = bounded((traded[place] + value).micros);
}

void CreditBook::seat(std::size_t seat, Incarnation incarnation, std::size_t exchanges) {
    if (seat >= seats.size()) seats.resize(seat + 1);
    if (seats[seat].incarnation != incarnation) seats[seat] = {incarnation, tree.edition};
    seats[seat].booked.resize(exchanges);
}

// Its claims stay for as long as it is listed, but no new limit waits for its report.
void CreditBook::adopt(std::size_t seat, bool is_whole) {
    seats.at(seat).joined_in = UINT32_MAX;
    if (is_whole) seats[seat] = {};
}

std::uint32_t CreditBook::holder_of(Incarnation incarnation) const {
    const auto found = std::ranges::find(holders, incarnation, &CreditHolder::incarnation);
    return static_cast<std::uint32_t>(found - holders.begin());
}

void CreditBook::take(const records::CreditCounted& record) {
    std::uint32_t holder = holder_of(record.incarnation);
    if (holder == holders.size()) holder = holder_of(Incarnation{});
    if (holder == holders.size()) holders.emplace_back();
    holders[holder] = {record.incarnation, record.edition};
}

void CreditBook::take(const records::CreditClaimed& record) {
    std::vector<Money>& all = claims.at(record.key.place());
    if (record.holder >= all.size()) all.resize(holders.size());
    all.at(record.holder) = record.amount;
}

void CreditBook::take(const records::CreditReleased& record) {
    const std::uint32_t holder = holder_of(record.incarnation);
    holders.at(holder) = {};
    for (std::vector<Money>& all : claims) {
        if (holder < all.size()) all[holder] = {};
    }
}

}  // namespace headroom::ledger
