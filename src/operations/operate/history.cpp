#include "operate/history.h"

namespace headroom::operate {

void History::add(Command head) {
    ids.insert(head.id);
    if (!names_one_account(head)) shared_ids.insert(head.id);
    heads[head.number] = std::move(head);
}

void History::add(std::vector<Command> newer, const CommandSpan& kept) {
    for (Command& head : newer) add(std::move(head));
    if (kept.all_from > span.count) span.all_from = kept.all_from;
    if (kept.shared_from > span.count) span.shared_from = kept.shared_from;
    span.count = std::max(span.count, kept.count);
    span.ids_from = std::max(span.ids_from, kept.ids_from);
}

bool History::leads_to(const std::vector<Command>& newer, const CommandSpan& kept) const {
    return kept.count >= span.count && std::ranges::all_of(newer, [this](const Command& head) {
               return !heads.contains(head.number) || heads.at(head.number).id == head.id;
           });
}

// Commands are numbered by counting them.
bool History::add_older(std::vector<Command> older) {
    unnumbered.clear();
    if (older.size() >= span.all_from) {
        for (Command& head : older) add(std::move(head));
        span.all_from = span.shared_from = 0;
        return true;
    }
    std::set<std::uint64_t> numbered;
    for (const auto& [number, head] : heads) numbered.insert(head.id);
    for (Command& head : older) {
        ids.insert(head.id);
        if (!numbered.contains(head.id)) unnumbered.push_back(std::move(head));
    }
    return false;
}

std::optional<std::vector<Command>> History::lacking_in(const History& other) const {
    std::vector<Command> lacking;
    bool met = false;
    for (auto each = heads.rbegin(); each != heads.rend() && each->first >= span.shared_from;
         ++each) {
        const Command& head = each->second;
        if (names_one_account(head)) continue;
        met = other.shared_ids.contains(head.id);
        if (met) break;
        lacking.push_back(head);
    }
    if (!met && span.shared_from != 0) return std::nullopt;
    std::ranges::reverse(lacking);
    return lacking;
}

std::vector<Command> History::lost_by(const History& first) const {
    std::vector<Command> lost = lacking_in(first).value_or(std::vector<Command>{});
    std::erase_if(lost, is_stopgap);
    return lost;
}

std::vector<Command> History::mistaken_in(const History& other) const {
    std::vector<Command> mistaken;
    for (const auto& [number, head] : heads) {
        if (has_body(head) && other.ids.contains(head.id) && !other.shared_ids.contains(head.id))
            mistaken.push_back(head);
    }
    return mistaken;
}

std::vector<Command> History::kills_only_in(const History& other) const {
    std::vector<Command> kills;
    for (const auto& entry : other.heads) {
        const Command& stopgap = entry.second;
        if (!is_stopgap(stopgap) || shared_ids.contains(~stopgap.id) ||
            other.shared_ids.contains(~stopgap.id)) {
            continue;
        }
        const auto ends_it = [&](const auto& each) {
            return each.second.kind == CommandKind::revive &&
                   has_same_subject(each.second, stopgap) &&
                   each.second.amount.micros > stopgap.wall_ns;
        };
        if (std::ranges::any_of(heads, ends_it) || std::ranges::any_of(other.heads, ends_it))
            continue;
        Command& kill = kills.emplace_back(stopgap);
        kill.id = ~stopgap.id;
        kill.amount = {};
    }
    return kills;
}

}  // namespace headroom::operate
