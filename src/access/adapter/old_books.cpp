#include "adapter/old_books.h"

#include <xxhash.h>

#include "base/system_failure.h"
#include "config/files.h"
#include "directory/old_folder.h"

namespace headroom::adapter {
namespace {

constexpr std::string_view note =
    "This adapter's books are on the keepers, and nothing in this folder is needed to run it.\n"
    "\n"
    "Earlier releases kept the books in this file. If the cluster was upgraded from one, the file "
    "as\n"
    "it was then is beside this one, as books.migrated. It is never read again, and may be "
    "deleted.\n"
    "\n"
    "Leave this note where it is. It keeps an earlier release from starting with empty books, and "
    "this\n"
    "one from doing so if the keepers have lost theirs. Either would forget the orders that are "
    "open\n"
    "at the venue. \"Lost books\" in docs/venues.md says what to do then.\n";

}  // namespace

Result<> claim_books(const config::ClusterFile& file, NodeId exchange,
                     const DurableExchange::Factory& factory) {
    const config::Path path = books_path(file, exchange);
    return directory::claim_old_folder(file, path.parent_path(), [&](Host& host) {
        return OldBooks::look_at(path)
            .and_then([&](OldBooks old) {
                return old.checksum != 0 ? DurableExchange::read(host, file.settings, path, factory)
                                         : DurableExchange::Replayed{};
            })
            .map([](const DurableExchange::Replayed& books) { return books.logins; });
    });
}

Result<OldBooks> OldBooks::look_at(const config::Path& path) {
    return config::is_present(path).and_then([&](bool is_present) -> Result<OldBooks> {
        if (!is_present) return {};
        return config::read_file(path).map([](const std::string& text) {
            if (text == note) return OldBooks{.is_retired = true};
            return OldBooks{XXH3_64bits(text.data(), text.size()) | 1};
        });
    });
}

Result<> OldBooks::retire(const config::Path& path) {
    const std::string kept = path.string() + ".migrated";
    if (std::rename(path.c_str(), kept.c_str()) != 0 && errno != ENOENT)
        return system_failure(path);
    return config::replace_file(path, note, config::Readers::owner);
}

}  // namespace headroom::adapter
