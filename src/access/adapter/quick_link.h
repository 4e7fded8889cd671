// A link that never makes the adapter wait for a save.
#pragma once

#include <stdexcept>

#include "headroom/adapter.h"

namespace headroom::adapter {

// Its bookmark need not be saved when it is given a request, so it asks is_saved() itself.
class QuickLink : public Link {
public:
    // Orders and cancels may then be sent before they are saved. The venue must take one session at
    // a time, and tell the next of every order that it has had. It may turn false later.
    // See broker/handover.h.
    [[nodiscard]] virtual bool sends_ahead() const = 0;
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
