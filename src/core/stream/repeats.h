// Tells whether a reader has had a decision already, from another place that has it too.
#pragma once

#include "journal/reader.h"
#include "records/codec.h"
#include "stream/cursor.h"

namespace headroom::stream {

inline bool is_decision(const records::Record& record) {
    return record.is_answer() || record.kind == records::Kind::voided;
}
// A denial has the incarnation that its client named. If that had another ring, its own answers
// have the same serials, and only the time tells this from one of them.
bool may_be_misnamed(const records::Record& record);

void note_read(GatewayPlace& place, const records::Record& record);

// The places that may have given a record already: those of its gateway's lives.
class Kin {
public:
    Kin(const Cursor& cursor, Incarnation any);

    [[nodiscard]] bool has_given(const records::Record& record,
                                 const GatewayPlace* apart_from) const;

private:
    std::vector<const GatewayPlace*> places_;
};

// A cursor forgets old lives, but a lost machine may bring one's ring back at any time. This works
// out again, from the journals, what the cursor knew of that life.
class Recollection {
public:
    // Of the token's incarnation, from its serial on.
    Recollection(Host& host, const Settings& settings, const Cursor& cursor, const Token& first);

    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);
    [[nodiscard]] Duration stalled_for() const;
    // True once place() is known. No shard has sealed that if the cursor has yet to come to it.
    Result<bool> finish();
    [[nodiscard]] const GatewayPlace& place() const { return place_; }

private:
    struct Shard {
        std::unique_ptr<journal::Reader> reader;
        journal::Index end = 0;
    };

    Result<> read_shard(std::uint32_t shard);

    GatewayPlace place_;
    std::vector<Shard> shards_;
    std::unique_ptr<journal::Reader> own_;
};

}  // namespace headroom::stream
