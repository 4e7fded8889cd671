// Answers questions from the cluster's records, on a thread of its own.
#pragma once

#include <memory>

#include "lookup/question.h"
#include "protocol/settings.h"
#include "runtime/loop.h"

namespace headroom::lookup {

class Lookup {
public:
    // `options` are a tool's.
    static Result<std::unique_ptr<Lookup>> start(const Settings& settings,
                                                 runtime::LoopOptions options);
    virtual ~Lookup() = default;
    // Before the first question. Its own thread calls that.
    virtual void set_exchanges(ExchangeOf exchange_of) = 0;
    // For one thread, which it never blocks. A reply comes at a later asking, and once, so keep
    // asking while the fate is unknown. A search ends when nobody asks.
    virtual Reply ask(const Question& question) = 0;
};

}  // namespace headroom::lookup
