#include "operate/recent.h"

#include <utility>

namespace headroom::operate {
namespace {

constexpr std::string_view load_verb = "load the start of ";
constexpr std::string_view split_verb = "split ";
constexpr std::string_view rename_verb = "rename ";
constexpr std::string_view rename_link = " to ";

void note_rename(Recent& recent, const std::string& from, const std::string& to) {
    if (recent.split_tonight.erase(from) != 0) recent.split_tonight.insert(to);
    recent.renamed.try_emplace(from, from);
    for (auto& [former, present] : recent.renamed) {
        if (present == from) present = to;
    }
}

}  // namespace

Recent recent_changes(std::span<const Command* const> actions, const Reference& reference) {
    Recent recent;
    Date loaded = Date::unknown;
    std::vector<LoadedFiles> tonight;
    for (const Command* each : actions) {
        const std::string& words = each->desk;
        if (each->kind == CommandKind::add_instruments && each->amount != Money{})
            recent.imported_date = Date{} + static_cast<std::int32_t>(each->amount.micros);
        if (each->kind == CommandKind::open_day) {
            if (recent.imported_date != Date::unknown)
                recent.imported_date = recent.imported_date + 1;
            recent.dated_wall_ns = each->wall_ns;
            // It has an amount if it was given a date of its own.
            recent.last_opened = each->amount == Money{} ? loaded : Date::unknown;
            loaded = Date::unknown;
            recent.split_tonight.clear();
            if (!tonight.empty()) recent.traded_since = std::exchange(tonight, {});
            // By now, files that have such a symbol mean its new holder.
            std::erase_if(recent.renamed, [&](const auto& names) {
                return reference.find_instrument(names.first).has_value();
            });
        }
        if (each->kind != CommandKind::revise) continue;
        if (words.starts_with(load_verb)) {
            loaded = parse_date(words.substr(load_verb.size())).value_or(Date::unknown);
            tonight.push_back({each->amount, each->target});
            recent.dated_wall_ns = each->wall_ns;
        }
        if (words.starts_with(split_verb)) {
            const std::size_t ratio = words.rfind(' ', words.rfind(':'));
            recent.split_tonight.insert(words.substr(split_verb.size(), ratio - split_verb.size()));
        }
        const std::size_t link = words.find(rename_link, rename_verb.size());
        if (words.starts_with(rename_verb) && link != std::string::npos) {
            note_rename(recent, words.substr(rename_verb.size(), link - rename_verb.size()),
                        words.substr(link + rename_link.size()));
        }
    }
    return recent;
}

}  // namespace headroom::operate
