// A broker whose books are on the keepers. A restart and a failover take them alike.
#pragma once

#include "adapter/journal_thread.h"
#include "adapter/old_books.h"
#include "broker/outgate.h"

namespace headroom::adapter {

// Any call throws std::runtime_error if the books can't be read or kept.
class KeptBooks {
public:
    // It begins to follow the journal, and takes that once no other process holds it.
    KeptBooks(const config::ClusterFile& file, NodeId self, bool is_standby);

    JournalThread& journal() { return journal_; }
    [[nodiscard]] bool is_held() const;
    // Once it is. The first batch must be saved before anything else is done, and then call
    // on_first_save().
    void open(Host& host);
    void on_first_save();

    // The rest are for use after open().
    broker::Broker& broker() { return *broker_; }
    broker::Outgate& gate() { return *gate_; }
    // Sends the broker's changes to the keepers, as one batch.
    void write(Instant now);
    // Lets out whatever has been saved.
    void poll();

private:
    [[nodiscard]] DurableExchange::Factory factory_for_files() const;
    void begin(Host& host, const OldBooks& old);
    void refuse(std::uint32_t shard);
    void check(const Result<>& opened) const;

    const config::ClusterFile& file_;
    NodeId self_;
    bool is_standby_;
    Reference founding_;
    JournalThread journal_;
    std::optional<broker::Outgate> gate_;
    std::unique_ptr<broker::Broker> broker_;
    broker::Changes changes_;
    bool retires_file_ = false;
};

}  // namespace headroom::adapter
