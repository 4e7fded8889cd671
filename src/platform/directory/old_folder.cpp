#include "directory/old_folder.h"

#include "config/founding.h"
#include "directory/locator.h"
#include "journal/reader.h"
#include "runtime/clock.h"

namespace headroom::directory {
namespace {

constexpr Duration keepers_patience = 60s;

struct Listing final : Node {
    void on_message(Instant now, NodeId from, Frame frame) override {
        lister->on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override { return lister->on_tick(now), now + 10ms; }

    std::unique_ptr<journal::Lister> lister;
};

Result<> check_own(const config::ClusterFile& file, const config::Path& folder, runtime::Loop& loop,
                   const std::set<Incarnation>& named) {
    if (named.empty()) return {};
    Listing listing;
    listing.lister = journal::make_lister(loop, file.settings);
    const Instant deadline = runtime::now() + keepers_patience;
    while (!listing.lister->done() && runtime::now() < deadline) loop.turn(listing, deadline);
    if (!listing.lister->done()) {
        return failure("{} names no cluster, and only the keepers can tell whose it is; start them",
                       folder.string());
    }
    for (const journal::JournalInfo& each : listing.lister->journals()) {
        if (named.contains(journal::incarnation_of(each.journal))) return {};
    }
    return failure(
        "{} holds the files of another cluster, as this one never had the incarnations that they "
        "name; move the folder away, or put this cluster's in its place",
        folder.string());
}

}  // namespace

Result<> claim_old_folder(const config::ClusterFile& file, const config::Path& folder,
                          const std::function<Result<std::set<Incarnation>>(Host&)>& read) {
    const auto check = [&](const std::unique_ptr<runtime::Loop>& loop) {
        return read(*loop).and_then(
            [&](const auto& named) { return check_own(file, folder, *loop, named); });
    };
    return config::is_claimed(folder)
        .and_then([&](bool is_claimed) {
            return is_claimed ? Result<>{}
                              : tool_options(file).and_then(runtime::Loop::open).and_then(check);
        })
        .and_then([&] { return config::cluster_id(file); })
        .and_then([&](config::ClusterId id) { return config::claim_folder(folder, id); });
}

}  // namespace headroom::directory
