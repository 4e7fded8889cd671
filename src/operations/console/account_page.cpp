#include "console/account_page.h"

#include <boost/algorithm/string/predicate.hpp>
#include <sstream>

#include "base/parse.h"
#include "operate/fields.h"
#include "operate/words.h"

namespace headroom::console {
namespace {

using Row = const AccountRow&;
constexpr std::size_t rows_max = 1000;

// Accounts with no room come first, by how much they lack.
double rank_by_usage(Row row) {
    if (row.valued == 0) return -1;
    const Money room = row.room + row.unaccounted;
    return room < Money{} ? 1 - to_double(room) : operate::usage_of(row);
}

// Ties go by name, so a key that is always the same sorts by name.
const std::map<std::string, double (*)(Row)> sort_keys{
    {"name", [](Row) { return 0.0; }},
    {"usage", rank_by_usage},
    {"equity", [](Row row) { return to_double(row.equity); }},
    {"margin", [](Row row) { return to_double(row.margin); }},
    {"move", [](Row row) { return row.move; }},
    {"limit", [](Row row) { return to_double(row.limit); }},
    {"exposure", [](Row row) { return to_double(operate::known_exposure(row)); }},
    {"held", [](Row row) { return to_double(row.held); }},
    {"room", [](Row row) { return to_double(row.room); }},
    {"run_age_s", [](Row row) { return seconds_in(row.run_age); }}};

bool has_flag(Row row, const Snapshot& snapshot, std::string_view flag) {
    const OwnCredit credit = snapshot.credit_of(row.account);
    return std::ranges::count(flags_of(row, snapshot.levels, credit), flag) != 0;
}

double with_credit(std::string_view key, double rank, OwnCredit credit) {
    if (key == "room") return std::min(rank, to_double(credit.left));
    if (key != "usage" || credit.usage == 0) return rank;
    return std::max(
        rank, credit.left < Money{} ? 1 - to_double(credit.left) : std::min(credit.usage, 1.0));
}

Result<std::set<AccountId>> ids_in(const std::string& list) {
    std::set<AccountId> ids;
    std::istringstream stream(list);
    for (std::string each; std::getline(stream, each, ',');) {
        const auto id = parse_number<std::uint32_t>(each);
        if (!id) return failure("'ids' must be whole numbers with commas between them");
        ids.insert(AccountId{*id});
    }
    return ids;
}

}  // namespace

std::vector<std::string_view> flags_of(const AccountRow& row, const Levels& levels,
                                       OwnCredit credit) {
    auto flags = operate::flags_of(row);
    if (levels.warns(row) || credit.usage >= levels.warn_at) flags.emplace_back("warning");
    if (levels.alarms(row) || credit.usage >= levels.alarm_at) flags.emplace_back("alarm");
    return flags;
}

Result<AccountPage> select_accounts(const Snapshot& snapshot,
                                    std::map<std::string, std::string> query) {
    query.insert({{"sort", "usage"}, {"order", "desc"}, {"offset", "0"}, {"count", "100"}});
    const auto key = sort_keys.find(query["sort"]);
    const auto offset = parse_number<std::size_t>(query["offset"]);
    const auto count = parse_number<std::size_t>(query["count"]);
    const bool ascending = query["order"] == "asc";
    const std::string search = operate::trimmed(query["search"]);
    const std::string &desk = query["desk"], &flag = query["flag"];
    if (key == sort_keys.end()) return failure("accounts can't be sorted by '{}'", query["sort"]);
    if (!ascending && query["order"] != "desc") return failure("'order' must be asc or desc");
    if (!offset) return failure("'offset' must be a whole number");
    if (!count || *count > rows_max) return failure("'count' must be from 0 to {}", rows_max);
    if (!flag.empty() && flag != "warning" && flag != "alarm" &&
        std::ranges::count(operate::flag_names, flag) == 0)
        return failure("there is no flag '{}'", flag);

    const Reference& reference = *snapshot.reference;
    const auto ids = ids_in(query["ids"]);
    if (!ids) return tl::unexpected(ids.error());
    const auto is_sought = [&](AccountId id) {
        return (desk.empty() || reference.desk_of(id) == desk) &&
               (ids->empty() || ids->contains(id)) &&
               (search.empty() || boost::icontains(reference.account_name(id), search));
    };
    std::size_t unknown = 0;
    for (std::uint32_t id = 0; id < reference.accounts().size(); ++id) {
        unknown += snapshot.is_unknown(AccountId{id}) && is_sought(AccountId{id});
    }
    std::vector<const AccountRow*> rows;
    for (Row row : snapshot.accounts) {
        if (is_sought(row.account) && (flag.empty() || has_flag(row, snapshot, flag))) {
            rows.push_back(&row);
        }
    }
    const auto rank = [&](const AccountRow* row) {
        return std::pair<double, std::string_view>(
            with_credit(key->first, key->second(*row), snapshot.credit_of(row->account)),
            reference.account_name(row->account));
    };
    const auto first = rows.begin() + std::min(*offset, rows.size());
    const auto last = first + std::min<std::size_t>(*count, rows.end() - first);
    std::partial_sort(rows.begin(), last, rows.end(), [&](const auto* a, const auto* b) {
        return ascending ? rank(a) < rank(b) : rank(b) < rank(a);
    });
    return AccountPage{rows.size(), {first, last}, unknown};
}

}  // namespace headroom::console
