// Finds out from the journals what became of one incarnation's orders.
//
// Finding a record is easy. The hard part is to say that there is none: the incarnation may only be
// paused, and an order may be at an exchange although its approval was never saved. So an id is
// absent only if its shard has reclaimed the incarnation, no exchange listed the id, and a reading
// of the incarnation's journal that began after all that did not find it.
#pragma once

#include <deque>
#include <functional>

#include "journal/reader.h"
#include "lookup/aftermath.h"
#include "lookup/question.h"
#include "records/codec.h"

namespace headroom::lookup {

using OpenReader =
    std::function<std::unique_ptr<journal::Reader>(journal::JournalId, journal::Index first)>;

// A part of a node, like the readers that it owns.
class Inquest {
public:
    static constexpr std::size_t ids_max = 1 << 20;

    Inquest(const Settings& settings, Incarnation incarnation, OpenReader open)
        : settings_(settings), incarnation_(incarnation), open_(std::move(open)) {}

    // What is known so far. The first call for an id starts the search for it.
    Outcome ask(const Question& question);
    bool on_message(Instant now, NodeId from, Frame frame);
    // How many entries it read. After an error it must be dropped.
    Result<std::size_t> on_tick(Instant now);

private:
    struct Search {
        std::uint32_t shard = 0;
        std::optional<records::Record> record;
        journal::Index next = 1;  // The incarnation's journal has been read for it up to here.
        bool vouched = false;
        bool in_scan = false;
        bool final_scan = false;  // The scan began when no record could be added any more.
        bool concluded = false;   // Such a scan has ended.
    };
    struct Shard {
        Aftermath aftermath;
        std::unique_ptr<journal::Reader> reader;
        bool caught_up = false;

        [[nodiscard]] bool reclaimed() const { return caught_up && aftermath.reclaimed(); }
    };

    void start_scan(Instant now);
    Result<std::size_t> continue_scan();
    void end_scan();
    void note(const records::Record& record);
    [[nodiscard]] bool stands(const Search& search) const;

    const Settings& settings_;
    Incarnation incarnation_;
    OpenReader open_;
    std::map<OrderId, Search> searches_;
    std::map<std::uint64_t, OrderId> approvals_;  // Those found, by serial.
    std::map<std::uint32_t, Shard> shards_;

    std::unique_ptr<journal::Reader> scan_;
    bool scanning_own_ = false;
    bool archived_ = false;  // Entries have been deleted, so a missing record proves nothing.
    std::deque<Incarnation> scan_later_;
    journal::Index scan_next_ = 1;
    Instant scan_due_;
};

}  // namespace headroom::lookup
