#include "ledger/books/command_log.h"

#include <boost/crc.hpp>
#include <set>

#include "protocol/client_terms.h"

namespace headroom::ledger {

// A person who repeats a command does so at another time, and may word it differently.
std::uint64_t meaning_of(const Command& command) {
    const bool is_transfer = command.kind == CommandKind::transfer;
    Buffer bytes{raw(command.kind), raw(command.scope),
                 is_transfer ? std::uint8_t{0} : command.flag};
    if (command.until != Until::changed) wire::put(bytes, command.until);
    wire::put(bytes, command.target);
    wire::put(bytes, command.desk);
    wire::put(bytes, is_halt(command) ? std::int64_t{0} : command.amount.micros);
    boost::crc_optimal<64, 0x42f0e1eba9ea3693> crc;
    crc.process_bytes(bytes.data(), bytes.size());
    return crc.checksum();
}

void CommandLog::add(const Command& command) {
    std::vector<Command>& kept = names_one_account(command) ? for_one : for_all;
    kept.push_back(head_of(command, span.count++));
    if (kept.size() > commands_kept_max) {
        const std::uint64_t next = kept.front().number + 1;
        span.all_from = std::max(span.all_from, next);
        if (&kept == &for_all) span.shared_from = next;
        kept.erase(kept.begin());
    }
    ids.push_back({command.id, meaning_of(command)});
    if (ids.size() > command_ids_max) {
        ids.erase(ids.begin());
        ++span.ids_from;
    }
}

std::optional<std::uint64_t> CommandLog::find(std::uint64_t id) const {
    const auto recent = std::ranges::find(ids.rbegin(), ids.rend(), id, &Id::id);
    if (recent != ids.rend()) return recent->meaning;
    const auto kept = std::ranges::find(for_all, id, &Command::id);
    return kept == for_all.end() ? std::nullopt : std::optional(meaning_of(*kept));
}

// A command for one account and one for all may have the same id, as different shards took them.
bool CommandLog::has(const Command& command) const {
    const std::uint64_t meaning = meaning_of(command);
    const std::uint64_t real_id = is_stopgap(command) ? ~command.id : command.id;
    const auto is_its = [&](std::uint64_t id) { return id == command.id || id == real_id; };
    return std::any_of(
               ids.rbegin(), ids.rend(),
               [&](const Id& each) { return is_its(each.id) && each.meaning == meaning; }) ||
           std::ranges::any_of(for_all, [&](const Command& each) {
               return is_its(each.id) && meaning_of(each) == meaning;
           });
}

bool CommandLog::has_stopgap_outlasting(const Command& revive) const {
    std::int64_t ended_before = revive.amount.micros;
    std::set<std::uint64_t> followed;
    for (auto each = for_all.rbegin(); each != for_all.rend(); ++each) {
        if (!is_halt(*each) || !has_same_subject(*each, revive)) continue;
        if (each->kind == CommandKind::revive) {
            ended_before = std::max(ended_before, each->amount.micros);
        } else if (!is_stopgap(*each)) {
            followed.insert(~each->id);
        } else if (!followed.contains(each->id) && each->wall_ns >= ended_before) {
            return true;
        }
    }
    return false;
}

bool CommandLog::has_rival(const Command& command, std::uint64_t number) const {
    if (number >= span.count) return false;
    const bool is_for_one = names_one_account(command);
    if (number < (is_for_one ? span.all_from : span.shared_from)) return true;
    return std::ranges::any_of(is_for_one ? for_one : for_all, [&](const Command& each) {
        const bool is_alike =
            each.kind == command.kind || (is_halt(each) && is_halt(command)) ||
            (each.kind == CommandKind::close_day && command.kind == CommandKind::open_day);
        return each.number >= number && is_alike &&
               (sets_terms(each) ? each.target == command.target : has_same_subject(each, command));
    });
}

std::vector<Command> CommandLog::kept_from(std::uint64_t number) const {
    const auto part_of = [&](const std::vector<Command>& kept) {
        return std::span(std::ranges::lower_bound(kept, number, {}, &Command::number), kept.end());
    };
    std::vector<Command> merged;
    std::ranges::merge(part_of(for_all), part_of(for_one), std::back_inserter(merged), {},
                       &Command::number, &Command::number);
    return merged;
}

}  // namespace headroom::ledger
