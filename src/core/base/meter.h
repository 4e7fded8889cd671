// Says where a thread's turns go, for the bench's report. It reads no clock itself, and while no
// history is recorded each call costs one test of a pointer. No decision may rest on it.
//
// A name is a string literal, and is the figure's key in the report.
#pragma once

#include <cstdint>

#include "base/units.h"

namespace headroom::meter {

class Sink {
public:
    virtual ~Sink() = default;
    virtual void enter(const char* job) = 0;
    virtual void leave() = 0;
    virtual void count(const char* name, std::uint64_t amount) = 0;
    virtual void wait(const char* name, Duration length) = 0;
};

// The loop sets it for the length of a turn.
inline thread_local Sink* sink = nullptr;

[[nodiscard]] inline bool is_on() { return sink != nullptr; }

// The time until it ends goes to this job, less that of the jobs within it. That costs about 30 ns,
// so put one around a loop and not inside it.
class Job {
public:
    explicit Job(const char* name) : sink_(sink) {
        if (sink_ != nullptr) sink_->enter(name);
    }
    ~Job() {
        if (sink_ != nullptr) sink_->leave();
    }
    Job(const Job&) = delete;
    Job& operator=(const Job&) = delete;

private:
    Sink* sink_;
};

inline void count(const char* name, std::uint64_t amount = 1) {
    if (sink != nullptr) sink->count(name, amount);
}

// One of many waits or ages, of which the report gives the spread.
inline void wait(const char* name, Duration length) {
    if (sink != nullptr) sink->wait(name, length);
}

}  // namespace headroom::meter
