#include "protocol/recent.h"

#include "protocol/operator.h"

namespace headroom {
namespace {

constexpr std::string_view load_verb = "load the start of ";
constexpr std::string_view split_verb = "split ";
constexpr std::string_view rename_verb = "rename ";
constexpr std::string_view rename_link = " to ";
constexpr std::string_view closing_verb = "close the account ";
constexpr std::size_t loads_kept_max = 4096;

// A date, and then two counts of instruments, of so many bits each.
constexpr int count_bits = 21;
static_assert(instruments_max < 1U << count_bits);

bool are_alike(const std::string& words, const std::string& other) {
    return words == other || (words.starts_with(load_verb) && other.starts_with(load_verb));
}

DatedImport import_in(const Command& command, const Reference& reference) {
    const auto part = [&](int number) {
        return static_cast<std::uint32_t>(command.amount.micros >> number * count_bits) %
               (1U << count_bits);
    };
    const auto listings = static_cast<std::uint32_t>(command.target + command.imported);
    const Date date = Date{} + static_cast<std::int32_t>(part(0));
    // Earlier commands have no counts. While no place has had a turn, the listings give them.
    if (part(2) == 0 && reference.extent().turns == 0)
        return {date, {.instruments = command.target}, {.instruments = listings}};
    return {date,
            {.instruments = part(1), .turns = command.target - part(1)},
            {.instruments = part(2), .turns = listings - part(2)}};
}

void note_opened(Recent& recent, const Reference& reference) {
    for (DatedImport& each : recent.imports) each.counted_to = each.counted_to + 1;
    recent.night_days = 0;
    recent.split_tonight.clear();
    // By now, files that have such a symbol mean its new holder.
    std::erase_if(recent.renamed, [&](const auto& names) {
        return reference.find_instrument(names.first).has_value();
    });
    if (recent.loaded_tonight.empty()) return;
    std::vector<LoadedFiles>& all = recent.traded_since;
    for (LoadedFiles& each : all) each.positions = 0;
    std::ranges::copy(std::exchange(recent.loaded_tonight, {}), std::back_inserter(all));
    if (all.size() > loads_kept_max) all.erase(all.begin(), all.end() - loads_kept_max);
}

void note_parts(Recent& recent, const Command& head) {
    const bool is_later_part = head.desk.starts_with(instalment_verb);
    const bool is_last = !head.why.ends_with(more_follows);
    Unfinished own{head.desk, head.amount};
    for (Unfinished& each : std::exchange(recent.unfinished, {})) {
        if (is_later_part && head.desk.ends_with(each.words)) {
            if (!is_last) recent.unfinished.push_back(std::move(each));
        } else if (each.words == own.words && each.files == own.files) {
            own.ids = std::move(each.ids);
        } else if (are_alike(each.words, own.words)) {
            std::ranges::copy(each.ids, std::back_inserter(recent.abandoned));
        } else {
            each.is_undisturbed = 0;
            recent.unfinished.push_back(std::move(each));
        }
    }
    own.ids.push_back(head.id);
    if (!is_later_part && !is_last) recent.unfinished.push_back(std::move(own));
}

void note_rename(Recent& recent, const std::string& from, const std::string& to) {
    std::ranges::replace(recent.split_tonight, from, to);
    if (std::ranges::none_of(recent.renamed, [&](const auto& each) { return each.first == from; }))
        recent.renamed.emplace_back(from, from);
    for (auto& [former, present] : recent.renamed) {
        if (present == from) present = to;
    }
}

}  // namespace

Money dated_import(Date date, Extent before, Extent after) {
    return {std::max<std::int64_t>(date - Date{}, 0) % (1 << count_bits) |
            std::int64_t{before.instruments} << count_bits |
            std::int64_t{after.instruments} << 2 * count_bits};
}

bool Unfinished::is_load() const { return words.starts_with(load_verb); }

void Recent::note(const Command& head, const Reference& reference) {
    const std::string& words = head.desk;
    if (dated_wall_ns == 0) dated_wall_ns = head.wall_ns;
    if (head.kind == CommandKind::close_day) {
        is_closed = true;
        closed_accounts.clear();
    }
    if (head.kind == CommandKind::add_instruments && head.amount != Money{})
        imports.push_back(import_in(head, reference));
    if (head.kind == CommandKind::open_day && std::exchange(is_closed, false)) {
        dated_wall_ns = opened_wall_ns = head.wall_ns;
        note_opened(*this, reference);
    }
    if (head.kind != CommandKind::revise) return;
    note_parts(*this, head);
    if (words.starts_with(load_verb)) {
        is_closed = true;
        night_days = head.flag;
        had_undated_load = had_undated_load || head.flag == 0;
        loaded_tonight.push_back({head.amount, head.target});
        dated_wall_ns = head.wall_ns;
    }
    if (words.starts_with(closing_verb))
        closed_accounts.push_back(words.substr(closing_verb.size()));
    if (words.starts_with(split_verb)) {
        const std::size_t ratio = words.rfind(' ', words.rfind(':'));
        split_tonight.push_back(words.substr(split_verb.size(), ratio - split_verb.size()));
    }
    const std::size_t link = words.find(rename_link, rename_verb.size());
    if (words.starts_with(rename_verb) && link != std::string::npos) {
        note_rename(*this, words.substr(rename_verb.size(), link - rename_verb.size()),
                    words.substr(link + rename_link.size()));
    }
}

const Unfinished* Recent::unfinished_like(const std::string& words) const {
    const auto found = std::ranges::find_if(
        unfinished, [&](const Unfinished& each) { return are_alike(each.words, words); });
    return found != unfinished.end() ? &*found : nullptr;
}

Result<> check_load_is_whole(const Recent& recent) {
    if (std::ranges::none_of(recent.unfinished, &Unfinished::is_load)) return {};
    return failure("the last load has stopped part of the way, or is still running; give it again");
}

}  // namespace headroom
