#include "console/credit_page.h"

#include "base/parse.h"

namespace headroom::console {
namespace {

using operate::CreditLine;

constexpr std::size_t notices_max = 3;

Json lines_json(std::vector<CreditLine> lines, std::size_t count, const Levels& levels) {
    lines.resize(std::min(lines.size(), count));
    return list_of(lines, [&](const CreditLine& line) {
        const std::string state(levels.state_of(line));
        return Json{{"name", line.row->name},
                    {"level", credit_level_names[raw(line.row->level)]},
                    {"parent", known_if(!line.row->parent.empty(), line.row->parent)},
                    {"kind", credit_kind_names[raw(line.kind)]},
                    {"limit", to_double(line.limit)},
                    {"booked", to_double(line.booked)},
                    {"open", to_double(line.open)},
                    {"held", to_double(line.held)},
                    {"used", known_if(std::isfinite(line.used_part()), line.used_part())},
                    {"state", known_if(!state.empty(), state)}};
    });
}

}  // namespace

Result<std::string> credit_json(const Snapshot& snapshot, Query query) {
    const auto given = query.extract("count");
    const auto count = given ? parse_number<std::size_t>(given.mapped()) : SIZE_MAX;
    if (!count || !query.empty()) return failure("give only 'count', a whole number");
    const std::vector<CreditLine> lines = operate::lines_of(snapshot.credit);
    return text_of({{"whole", snapshot.credit.is_whole != 0},
                    {"total", lines.size()},
                    {"limits", lines_json(lines, *count, snapshot.levels)}});
}

Json credit_left(const std::vector<CreditLine>& lines, std::string_view desk) {
    Money least = money_max;
    for (const CreditLine& line : lines) {
        const bool binds = line.row->level == CreditLevel::firm ||
                           (line.row->level == CreditLevel::desk && line.row->name == desk);
        if (binds && line.kind == CreditKind::margin)
            least = std::min(least, line.limit - line.used());
    }
    return known_if(least != money_max, to_double(least));
}

Json credit_over(const CreditView& credit, const Reference& reference, AccountId account,
                 const Levels& levels) {
    return lines_json(operate::lines_over(credit, reference, account), SIZE_MAX, levels);
}

Json credit_summary(const Snapshot& snapshot) {
    std::vector<CreditLine> lines = operate::lines_of(snapshot.credit);
    const bool is_unknown = !snapshot.shards.at(credit_home).leader ||
                            (!lines.empty() && snapshot.credit.is_whole == 0);
    std::erase_if(lines, [&](const auto& line) { return snapshot.levels.state_of(line).empty(); });
    return {{"unknown", is_unknown},
            {"flagged", lines.size()},
            {"fullest", lines_json(lines, notices_max, snapshot.levels)}};
}

}  // namespace headroom::console
