// A standalone gateway's part in a run. No client learns the instant of a check, nor a FIX client
// its token, and the audit needs both. So the gateway records its checks as a player does, and
// hearing.h sets them against what its client heard.
#pragma once

#include "bench/stage.h"
#include "config/cluster_file.h"
#include "history/history.h"

namespace headroom::bench {

// A FIX order is recorded under this plus its client's number, at whichever gateway it is checked.
inline constexpr std::uint32_t first_fix_connection = (1 << 16) - gateways_max;

// The `rejected` reports that a gateway got. No exchange's history ends an order that it never saw.
class Refusals {
public:
    Refusals(const Stage& stage, std::uint32_t gateway);
    // Empty unless the driver has made the folder.
    static std::optional<Refusals> if_wanted(const Stage& stage, std::uint32_t gateway);
    void on_report(const Report& report);

    static Path folder_in(const Stage& stage) { return stage.folder() / "refusals"; }

private:
    history::Log<history::OrderEvent> log_;
};

// Until it is stopped.
Result<> play_standalone(const config::ClusterFile& file, std::uint32_t gateway,
                         const Stage& stage);

}  // namespace headroom::bench
