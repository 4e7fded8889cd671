#include "directory/locator.h"

#include <mutex>

#include "directory/directory.h"
#include "runtime/clock.h"
#include "runtime/quiet_thread.h"

namespace headroom::directory {
namespace {

constexpr Duration search_period = 1s;

class DirectoryLocator final : public runtime::Locator {
public:
    explicit DirectoryLocator(config::ClusterFile file) : file_(std::move(file)) {}

    std::optional<runtime::Address> locate(NodeId node, bool is_missed) override {
        const std::lock_guard lock(mutex_);
        if (is_missed && runtime::now() >= search_after_) {
            search_after_ = Instant::max();
            searcher_ =
                runtime::start_quiet_thread([this](const std::stop_token& stop) { search(stop); });
        }
        const auto known = found_.find(node);
        return known == found_.end() ? std::nullopt : std::optional(known->second);
    }

private:
    void search(const std::stop_token& stop) {
        read_directory(stop);
        for (const std::string& name : file_.process_names()) {
            if (const auto node = runtime::parse_node(name))
                addresses_.emplace(*node, file_.address(*node));
        }
        const std::lock_guard lock(mutex_);
        found_ = addresses_;
        search_after_ = runtime::now() + search_period;
    }

    // The machine that a node has left may have held a member too, so each is tried.
    void read_directory(const std::stop_token& stop) {
        if (!directory_) {
            auto opened = Directory::open(file_);
            if (!opened) return;
            directory_ = std::move(*opened);
        }
        for (std::uint32_t tried = 0; tried < file_.etcd_members; ++tried) {
            if (stop.stop_requested()) return;
            const auto listing = directory_->list();
            if (!listing) continue;
            for (const auto& [node, entry] : listing->entries) addresses_[node] = entry.address;
            return;
        }
    }

    const config::ClusterFile file_;
    std::optional<Directory> directory_;  // These two are the searcher's.
    std::map<NodeId, runtime::Address> addresses_;
    std::mutex mutex_;
    std::map<NodeId, runtime::Address> found_;
    Instant search_after_;
    std::jthread searcher_;
};

}  // namespace

std::shared_ptr<runtime::Locator> make_locator(const config::ClusterFile& file) {
    return std::make_shared<DirectoryLocator>(file);
}

Result<runtime::LoopOptions> tool_options(const config::ClusterFile& file) {
    return config::loop_options(file, {Role::tool}).map([&](runtime::LoopOptions options) {
        options.locator = file.locator ? file.locator : make_locator(file);
        return options;
    });
}

}  // namespace headroom::directory
