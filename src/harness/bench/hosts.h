// The machines of one run. Each runs the same command, and works out its own part from that.
//
// They only keep in step and pool what they measured, through the first of them: nothing that one
// sends is run by another. All must make the same calls in the same order. A run on one machine is
// the case with no links.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

#include "bench/link.h"

namespace headroom::bench {

using Json = nlohmann::ordered_json;

struct HostOptions {
    std::vector<std::string> names;  // Empty for a run on this machine alone.
    std::uint32_t me = 0;
    std::filesystem::path secret;
    std::uint16_t port = 7000;  // They meet at this one, and the cluster takes those above it.
    std::uint32_t centre = 0;   // So many of the first have no gateway. Zero lets the plan choose.
    std::uint32_t audit_one_in = 1;  // Of the accounts.
};

class Hosts {
public:
    // Waits until all have come.
    static Result<Hosts> meet(const HostOptions& options);

    [[nodiscard]] bool are_several() const { return !options_.names.empty(); }
    [[nodiscard]] bool is_first() const { return options_.me == 0; }

    // Gives every machine the values of all, in their order.
    Result<Json> pool(const Json& own);

    // How far another machine's clock is ahead of the first one's. The two differ by a round trip.
    struct Lead {
        Duration least;
        Duration most;
    };
    // For each of the others in turn. Only the first machine gets any.
    Result<std::vector<Lead>> compare_clocks();

    struct Start {
        Instant time;  // On this machine's clock.
        std::vector<Lead> leads{};
    };
    // The same instant on all, whatever their clocks say, and at least `notice` from now.
    Result<Start> agree_on_start(Duration notice);

    // Adds the files of every machine's folder to the first one's.
    Result<> collect(const std::filesystem::path& folder);

    // Tells the others why this one leaves.
    void abandon(const std::string& cause);

private:
    explicit Hosts(HostOptions options) : options_(std::move(options)) {}

    Result<> admit_others(const runtime::TlsKey& key);
    Result<> join_first(const runtime::TlsKey& key);
    Result<> send(std::uint32_t host, const Json& value);
    Result<Json> receive(std::uint32_t host);
    Result<Lead> read_clock(std::uint32_t host);
    Result<> send_files(const std::filesystem::path& folder);
    Result<> receive_files(std::uint32_t host, const std::filesystem::path& folder);

    HostOptions options_;
    std::map<std::uint32_t, Link> links_;  // By host. Only the first has more than one.
};

}  // namespace headroom::bench
