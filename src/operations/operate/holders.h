// A shard's journal names an account by its place. This says who held that at any entry.
#pragma once

#include <map>

#include "journal/journal.h"
#include "operate/session.h"
#include "records/listed_approval.h"

namespace headroom::operate {

class Holders {
public:
    explicit Holders(Session& session) : session_(session) {}

    // The account's full id. The session's names must be no older than the entry. It may read the
    // shard's journal, but needs nothing before the entry.
    Result<AccountId> of(const DropEvent& event, std::uint32_t shard, journal::Index entry);
    // Of an `unsaved` event, with that id.
    Result<records::Record> approval_of(const DropEvent& event, std::uint32_t shard,
                                        journal::Index entry);

private:
    struct Shard {
        std::optional<std::uint32_t> edition;  // Of the names, when the journal was last read.
        journal::Index next = 1;
        bool has_loss = false;
        // The generation that begins there, by place and entry.
        std::map<AccountId, std::map<journal::Index, std::uint8_t>> changes;
    };

    Result<> read_changes(std::uint32_t shard);

    Session& session_;
    std::map<std::uint32_t, Shard> shards_;
};

}  // namespace headroom::operate
