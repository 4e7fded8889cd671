// A link that never makes the adapter wait for a save.
#pragma once

#include <stdexcept>
#include <vector>

#include "headroom/adapter.h"

namespace headroom::adapter {

// Its bookmark need not be saved when it is given a request, so it asks is_saved() itself.
class QuickLink : public Link {
public:
    // Orders and cancels may then be sent before they are saved. The venue must take one session at
    // a time, and tell the next of every order that it has had. It may turn false later.
    // See broker/handover.h.
    [[nodiscard]] virtual bool sends_ahead() const = 0;
    // In place of Options::passed_tags.
    [[nodiscard]] virtual std::vector<int> passed_tags() const = 0;
    // The number that its next message to the venue will have. It counts every message, so one
    // that is no order, amend or cancel should wait for a save. See broker/lost_requests.h.
    [[nodiscard]] virtual std::uint64_t next_number() const = 0;
    // After each poll(). They are for the calls of broker::Broker that have their names.
    struct Receipts {
        std::optional<std::uint64_t> first_wanted;  // Once, before it is first in step.
        std::vector<std::string> refused;
    };
    virtual Receipts take_receipts() = 0;
    // Before each poll(). It must be able to cancel so many with no save.
    virtual void note_open_orders(std::uint64_t count) = 0;
    // Likewise. It is the time of the last statement's load, since 1970, or zero.
    virtual void note_load(std::int64_t time_s) = 0;
    // After each run of send().
    virtual void flush() = 0;
};

// Another process has taken the books, or may have.
struct Replaced : std::runtime_error {
    using std::runtime_error::runtime_error;
};

// If it is set in the environment, the process is its exchange's standby.
inline constexpr const char* standby_variable = "HEADROOM_STANDBY";

}  // namespace headroom::adapter
