#include "standalone/old_folder.h"

#include "directory/old_folder.h"
#include "fix/old_file.h"
#include "fix/ticket_records.h"

namespace headroom::standalone {
namespace {

Result<std::set<Incarnation>> incarnations_in(const config::Path& folder) {
    std::set<Incarnation> found;
    std::error_code error;
    for (std::filesystem::directory_iterator at(folder, error), end; !error && at != end;
         at.increment(error)) {
        if (at->path().extension() != ".fix") continue;
        fix::Tickets tickets;
        const auto read = fix::read_old_file(at->path(), [&](fix::Kind kind, Bytes record) {
            const auto* ticket = fix::replay_ticket(kind, record, tickets);
            if (ticket == nullptr) return;
            for (const auto& leg : ticket->legs) found.insert(leg.id.connection.incarnation);
        });
        if (!read) return tl::unexpected(read.error());
    }
    if (error && error != std::errc::no_such_file_or_directory) {
        return failure("{}: {}", folder.string(), error.message());
    }
    found.erase(Incarnation{});
    return found;
}

}  // namespace

Result<> claim_gateways_folder(const config::ClusterFile& file, std::uint32_t gateway) {
    const config::Path folder = file.disk_folder(NodeId{Role::gateway, gateway});
    return directory::claim_old_folder(file, folder,
                                       [&](Host&) { return incarnations_in(folder / "fix"); });
}

}  // namespace headroom::standalone
