#include "node/venue_role.h"

#include <fcntl.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "adapter/old_books.h"
#include "adapter/quick_link.h"
#include "base/system_failure.h"
#include "config/founding.h"
#include "fix_venue/as_of.h"
#include "fix_venue/link.h"
#include "fix_venue/restore_mark.h"
#include "frontend/listings.h"
#include "runtime/clock.h"
#include "runtime/heap.h"

namespace headroom::node {

bool is_adapter(const config::ClusterFile& file, NodeId node) {
    if (node.role == Role::standby) return true;
    const auto found = file.placements.find(node_name(node));
    return found != file.placements.end() && found->second.is_adapter();
}

Result<> run_adapter(const config::ClusterFile& file, NodeId self, const Descriptor& lock) {
    const config::Placement& placement =
        file.placements.at(node_name({Role::exchange, self.index}));
    self.role == Role::standby ? setenv(adapter::standby_variable, "1", 1)
                               : unsetenv(adapter::standby_variable);
    const config::Path folder = file.path.parent_path();
    if (placement.venue_file.empty()) {
        const std::string script = "exec " + placement.command + " \"$1\" \"$2\"";
        if (fcntl(lock.get(), F_SETFD, 0) == 0 && chdir(folder.c_str()) == 0) {
            execl("/bin/sh", "sh", "-c", script.c_str(), "sh", file.path.c_str(),
                  std::to_string(self.index).c_str(), nullptr);
        }
        return failure("can't run its command: {}", last_error());
    }
    auto venue = fix_venue::load_venue_file(folder / placement.venue_file, file.settings.shadow);
    if (!venue) return tl::unexpected(venue.error());
    const auto listings = frontend::load_listings(file.reference_folder, folder / "listings.csv");
    if (!listings) return tl::unexpected(listings.error());
    venue->listings = *listings;
    const auto as_of_s = fix_venue::read_as_of(file.reference_folder);
    if (!as_of_s) return tl::unexpected(as_of_s.error());
    venue->founded_as_of_s = *as_of_s;
    venue->founding_written_s = fix_venue::when_written(file.reference_folder);
    if (venue->currency.empty()) {
        // The files' "usd" is a venue's USD, but their GBp is not its GBP.
        const bool is_lower = boost::to_lower_copy(listings->currency) == listings->currency;
        venue->currency = is_lower ? boost::to_upper_copy(listings->currency) : listings->currency;
    }
    // One that is given cores is busy, and would stall while its tables grow on fresh pages.
    if (!file.cpus_of(node_name(self)).empty()) runtime::warm_heap(256 << 20);
    for (;;) {
        adapter::Adapter adapter({.cluster_file = file.path,
                                  .index = self.index,
                                  .drop_copy = venue->sharing,
                                  .shadow = venue->is_shadow,
                                  .has_only_trades = venue->has_only_trades});
        venue->restored_s =
            fix_venue::when_restored(file.disk_folder(self), runtime::wall_ns() * 1ns / 1s);
        try {
            fix_venue::run_link(adapter, *venue);
            return {};
        } catch (const adapter::Replaced& replaced) {
            if (!file.standby_address(self.index)) throw;
            adapter.log(adapter::Level::alert, replaced.what());
        }
    }
}

Result<> run_simulated_exchange(const config::ClusterFile& file, runtime::Loop& loop,
                                const Settings& settings) {
    const auto reference = config::founding_reference(file);
    if (!reference) return tl::unexpected(reference.error());
    const auto make = [&](Host& host, const Settings& in_force) {
        return venue::make_exchange(host, in_force, *reference);
    };
    return adapter::claim_books(file, loop.self(), make)
        .and_then([&] {
            return adapter::DurableExchange::open(loop, runtime::now(), settings,
                                                  adapter::books_path(file, loop.self()), make);
        })
        .and_then([&](const auto& exchange) {
            loop.run(*exchange, settings.centre_gather());
            return exchange->checkpoint(runtime::now());
        });
}

}  // namespace headroom::node
