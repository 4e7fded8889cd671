#pragma once

#include <memory>

#include "fix/engine/engine.h"

// One of QuickFIX's own stores, under our engine.
class StockStore : public headroom::fix::SequenceStore {
public:
    // With no folder, QuickFIX's MemoryStore. Otherwise its FileStore.
    static std::unique_ptr<StockStore> open(const std::string& folder);
    // QuickFIX's session does this after each message that it takes.
    virtual void count_incoming() = 0;
};
