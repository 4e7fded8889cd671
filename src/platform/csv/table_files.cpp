#include "csv/table_files.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <set>
#include <span>

#include "csv/other_columns.h"
#include "csv/reader.h"

namespace headroom::csv {
namespace {

namespace fs = std::filesystem;

constexpr std::array<std::string_view, 6> all_tables{"instruments", "accounts", "positions",
                                                     "orders",      "ticks",    "faults"};
constexpr std::size_t reference_tables = 3;

bool is_csv(const std::string& name) {
    return boost::iends_with(name, ".csv") || boost::iends_with(name, ".csv.zst");
}

bool is_named_after(const std::string& name, std::string_view table) {
    return std::ranges::any_of(words_of(name), [&](const std::string& word) {
        return word == table || word + "s" == table;
    });
}

// The folder's files that hold none of the tables, but for hidden ones and editors' locks.
std::set<fs::path> unread_files(const fs::path& folder) {
    std::set<fs::path> files;
    std::error_code error;
    for (const auto& entry : fs::directory_iterator(folder, error)) {
        const char first = entry.path().filename().string().front();
        if (entry.is_directory(error) || first == '.' || first == '~' || first == '#') continue;
        files.insert(entry.path());
    }
    for (const std::string_view table : all_tables) {
        if (const auto file = find_table(folder, table)) files.erase(*file);
    }
    return files;
}

Result<> check_names(const fs::path& folder, const std::set<fs::path>& unread,
                     std::span<const std::string_view> tables) {
    for (const fs::path& file : unread) {
        const std::string name = file.filename().string();
        const auto* kin = std::ranges::find_if(
            all_tables, [&](std::string_view table) { return is_named_after(name, table); });
        for (const std::string_view table : tables) {
            const auto read = find_table(folder, table);
            const bool is_kin = is_named_after(name, table);
            if (read && is_kin && is_csv(name)) {
                return failure("{}: only {} would be read; merge the two, or move this one away",
                               file.string(), read->filename().string());
            }
            // Most folders have no faults, so their lack is no sign of a mistake.
            const bool may_be_it = kin == all_tables.end() && is_csv(name) && table != "faults";
            if (!read && (is_kin || may_be_it)) {
                return failure(
                    "{}: it would not be read; save it as {}.csv, in lower case, or move it away",
                    file.string(), table);
            }
        }
    }
    return {};
}

}  // namespace

Result<> check_reference_folder(const fs::path& folder) {
    return check_names(folder, unread_files(folder), std::span(all_tables).first(reference_tables));
}

Result<> check_workload_folder(const fs::path& folder, const fs::path& also_read) {
    std::set<fs::path> unread = unread_files(folder);
    std::erase_if(unread, [&](const fs::path& file) {
        std::error_code ignored;
        return fs::equivalent(file, also_read, ignored);
    });
    if (auto named = check_names(folder, unread, all_tables); !named) return named;
    for (const fs::path& file : unread) {
        if (is_csv(file.filename().string()) && Reader(file, {{"time_us"}}).ok()) {
            return failure("{}: no events of this kind can be played; move it away", file.string());
        }
    }
    return {};
}

}  // namespace headroom::csv
