// One way in, reduced to what a measurement needs.
#pragma once

#include <memory>

#include "config/cluster_file.h"
#include "headroom/client.h"
#include "venue/script.h"

namespace headroom::ways {

// Every order is one lot at the market, which the simulated exchange lets expire at once.
inline constexpr const char* account = "A001";
inline constexpr const char* symbol = "BOLT";
inline constexpr std::uint64_t expire_at_once = venue::fill_after(0, 0);

class Way {
public:
    virtual ~Way() = default;
    virtual void submit() = 0;
    virtual void poll() = 0;  // It never waits.

    std::uint64_t answered = 0;
    std::uint64_t approved = 0;
    std::uint64_t acknowledged = 0;
    Reason last_denial = Reason::none;
};

// All of these throw if they can't start.
std::unique_ptr<Way> embedded(const config::ClusterFile& file, std::uint32_t gateway);
std::unique_ptr<Way> binary(const ClientOptions& options);
std::unique_ptr<Way> fix(const config::ClusterFile& file, const ClientOptions& options);
// A thread that sends each 52-byte request straight back: the floor for any protocol on TCP.
std::unique_ptr<Way> bare_echo();

}  // namespace headroom::ways
