// Repeats a read or a listing that has failed. The error may pass, so it is never taken to mean
// that nothing is there.
#pragma once

#include "journal/disk.h"
#include "protocol/node.h"

namespace headroom::journal {

class Rereader {
public:
    // The remedy is for the operator, should the error last.
    Rereader(Host& host, Disk& disk, std::string remedy)
        : host_(host), disk_(disk), remedy_(std::move(remedy)) {}

    // True if the job has its bytes, or its file is absent. It replaces one that has failed.
    bool settled(Instant now, Job& job);
    [[nodiscard]] Duration failing_for(Instant now) const { return now - since_.value_or(now); }
    // The caller goes on to another job.
    void give_up() { since_.reset(); }

private:
    Host& host_;
    Disk& disk_;
    std::string remedy_;
    std::optional<Instant> since_;
    Instant retry_at_;
};

}  // namespace headroom::journal
