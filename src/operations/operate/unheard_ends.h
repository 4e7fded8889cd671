// The orders that ended after their gateway had, and before the exchange closed its login.
//
// An exchange tells only the gateway of such a cancel or rejection, so no journal has it. But an
// order that has no end in the gateway's journal, has not filled, and is not in the exchange's list
// of what rests, can only have ended in between, or never have arrived.
#pragma once

#include <map>
#include <set>

#include "lookup/trail.h"
#include "records/codec.h"

namespace headroom::operate {

// It stands for whichever end the order had.
records::Record unheard_end(const Token& token, Quantity open, Price price, std::int64_t wall_us);

// For one incarnation's orders in one shard.
class UnheardEnds {
public:
    UnheardEnds(const Topology& topology, std::uint32_t shard, Incarnation incarnation,
                lookup::Custody custody)
        : topology_(topology),
          shard_(shard),
          incarnation_(incarnation),
          custody_(std::move(custody)) {}

    // First, all of the incarnation's own journal, in order.
    void on_record(const records::Record& record);
    // Records are missing here, which may have ended any order so far.
    void on_gap();
    // Then the shard's events of that incarnation, in order. A fill counts once.
    void on_event(std::uint32_t exchange, const DropEvent& event);

    // A `cancelled` report for each, with what was open. None until every exchange has listed.
    [[nodiscard]] std::vector<records::Record> ends(std::int64_t wall_us) const;

private:
    struct Version {
        Token token;
        Quantity quantity = 0;
        Price price;
        std::uint64_t first = 0;  // The serial that its order began with.
    };
    struct Open {
        std::vector<std::uint64_t> serials;
        std::uint64_t in_force = 0;
        Quantity heard = 0;  // Filled, by the gateway's journal and by the shard's.
        Quantity booked = 0;
    };

    void add(const records::Record& approval);
    Open* find(std::uint64_t serial);
    void end(const Open& order);

    Topology topology_;
    std::uint32_t shard_;
    Incarnation incarnation_;
    lookup::Custody custody_;
    std::map<std::uint64_t, Version> versions_;  // By serial.
    std::map<std::uint64_t, Open> orders_;       // By first serial.
    std::multimap<std::uint64_t, DropEvent>
        early_fills_;                // Of orders whose approvals weren't saved.
    std::uint64_t last_serial_ = 0;  // Of the journal's approvals.
    std::set<std::uint32_t> listed_;
    std::uint32_t lists_due_ = 0;  // Zero for as many as the cluster was founded with.
};

}  // namespace headroom::operate
