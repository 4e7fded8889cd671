#include "ledger/books/move_book.h"

namespace headroom::ledger {

// A list of a closed login's orders stays behind, as the receiver asks for one of its own.
bool MoveBook::passes_on(const DropEvent& event) const {
    if (departure.empty()) return false;
    const Departure& leaving = departure.front();
    if (event.kind == DropKind::switched) {
        return event.id == leaving.number && std::cmp_equal(event.quantity, leaving.receiver);
    }
    constexpr std::array of_lists{DropKind::unsaved,      DropKind::resting,
                                  DropKind::resting_sum,  DropKind::amend_pending,
                                  DropKind::login_closed, DropKind::sums_ended};
    return std::ranges::count(of_lists, event.kind) == 0 &&
           std::ranges::binary_search(leaving.accounts, event.account);
}

bool MoveBook::is_lost(const DropEvent& event, std::uint32_t shard) const {
    const auto receiver = static_cast<std::uint32_t>(event.quantity);
    if (event.kind != DropKind::switched || event.connection == receiver) return false;
    if (receiver == shard) return event.id > last_adopted;
    return receiver >= answered.size() || event.id > answered[receiver];
}

bool MoveBook::has(const Command& command) const {
    return std::ranges::any_of(commands, [&](const ArrivedCommand& each) {
        return each.command.id == command.id && each.command.meaning == meaning_of(command);
    });
}

bool MoveBook::has_id(std::uint64_t id) const {
    return std::ranges::any_of(commands, [&](const auto& each) { return each.command.id == id; });
}

MoveNews MoveBook::since(std::uint32_t known) const {
    MoveNews news{.known = std::min(known, count), .count = count};
    for (auto each = std::ranges::upper_bound(noted, known, {}, &NotedMove::count);
         each != noted.end(); ++each) {
        news.rows.push_back(each->row);
    }
    return news;
}

void MoveBook::note(std::span<const Placed> rows) {
    ++count;
    std::erase_if(noted, [&](const NotedMove& each) {
        return std::ranges::binary_search(rows, each.row.account, {}, &Placed::account);
    });
    for (const Placed& row : rows) noted.push_back({row, count});
}

void MoveBook::end_arrival_if_whole() {
    if (!expects_any() && unpassed() == 0 && unswitched == 0) arrival.clear();
}

}  // namespace headroom::ledger
