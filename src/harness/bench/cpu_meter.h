// Counts each role's CPU time, thread by thread, from outside its processes.
#pragma once

#include <map>
#include <string>

namespace headroom::bench {

// By the keys of the report's `cores_used`.
using CoresUsed = std::map<std::string, double>;

class CpuMeter {
public:
    // Adds what the process has used since it was last read, or since it began. A thread that ends
    // takes its time since the last reading with it. `node` is a name such as "ledger:2".
    void read(std::string_view node, int pid);
    void forget_so_far() { seconds_.clear(); }
    // Only the roles that were read.
    [[nodiscard]] CoresUsed cores_over(double seconds) const;

private:
    std::map<int, double> seconds_by_thread_;
    CoresUsed seconds_;
};

}  // namespace headroom::bench
