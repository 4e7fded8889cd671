// The Redis servers. An account's remaining room is one integer key on server `account % count`.
#pragma once

#include <hiredis/hiredis.h>

#include <memory>
#include <span>

#include "cluster/child.h"

namespace headroom::redis {

using Context = std::unique_ptr<redisContext, decltype(&redisFree)>;
using Reply = std::unique_ptr<redisReply, decltype(&freeReplyObject)>;

// All members throw std::runtime_error on a failure.
class Servers {
public:
    // Each server gets one of `cpus`, in turn. They listen only on Unix sockets in `folder`.
    Servers(const std::filesystem::path& folder, std::uint32_t count, std::span<const int> cpus,
            std::span<const Money> limits);

    [[nodiscard]] std::size_t count() const { return sockets_.size(); }
    [[nodiscard]] Context connect_without_blocking(std::size_t server) const;
    // Of a script that adds each argument to its key. A negative one is a check, which is undone
    // if it overdraws. It returns one character for each check: '1' approves and '0' blocks.
    [[nodiscard]] const std::string& script_digest() const { return digest_; }

private:
    void load(std::size_t server, std::span<const Money> limits);

    std::vector<std::string> sockets_;
    std::vector<cluster::Child> children_;
    std::string digest_;
};

}  // namespace headroom::redis
