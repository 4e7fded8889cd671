// Moves records from the ring into the incarnation's journal, and frees the ring as they are saved.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "gateway/board.h"
#include "gateway/ring.h"
#include "journal/journal.h"
#include "protocol/operator.h"
#include "records/codec.h"

namespace headroom::gateway {

class Recorder {
public:
    Recorder(Host& host, const Settings& settings, Incarnation incarnation, Ring& ring,
             Board& board, GatewayView& counts);

    bool on_message(Instant now, NodeId from, Frame frame);
    void set_clocks(Instant now, std::int64_t wall_ns) { wall_offset_ns_ = wall_ns - nanos(now); }
    // An exchange node that does not send the orders needs the names that they are sent under.
    void pass_all_labels() { passes_all_labels_ = true; }
    void prefetch() const {
        writer_->prefetch();
        if (!unsaved_.empty()) prefetch_to_read(&unsaved_.front());
        ring_.prefetch_ends();
    }
    // Before the Board's prices change: keeps those that the unread answers were given at.
    void note_prices();
    void add(std::uint64_t serial, const RingRecord& record);
    [[nodiscard]] const Blocker& last_blocker() const { return answer_.blocker; }
    // Those of the last answer that was added, if its venue needs any.
    [[nodiscard]] const std::string& venue_labels() const { return venue_labels_; }
    // Those of the last cancel that was labelled, if it is for this serial.
    [[nodiscard]] std::string venue_labels_of_cancel(std::uint64_t serial) const {
        return cancel_labels_.first == serial ? cancel_labels_.second : std::string();
    }
    // The same, once, for another incarnation's order, or with no serial for a mass cancel.
    std::string take_venue_labels_of_cancel(const Token& token) {
        return other_cancel_labels_.first == token ? std::exchange(other_cancel_labels_.second, {})
                                                   : "";
    }
    void add(const Report& report);
    // Appends what was added. `serial` is the last that has been read from the ring.
    void flush(Instant now, std::uint64_t serial);

    // How long the oldest unsaved record has waited.
    [[nodiscard]] Duration backlog(Instant now) const;
    [[nodiscard]] bool sealed() const { return writer_->sealed(); }

private:
    struct Unsaved {
        journal::Index index = 0;
        std::uint64_t serial = 0;
        Instant appended;
    };

    struct Client {
        Connection connection;
        std::string name;
        std::string trader;
    };
    // An agent that is further behind than this records a later price than the check saw.
    static constexpr std::size_t prices_noted_max = 4096;

    void add_answer(std::uint64_t serial, const RingRecord& record);
    void keep_labels(std::uint64_t serial, const RingRecord& record);
    std::string take_labels(const RingRecord& answer);
    // It is market_price if there is none.
    [[nodiscard]] Price price_for(const RingRecord& answer) const;
    void note_progress(Instant now);
    [[nodiscard]] bool owes_first_entry() const;
    void attest_predecessor(Instant now);

    Host& host_;
    const Topology& topology_;
    Incarnation incarnation_;
    Ring& ring_;
    Board& board_;
    GatewayView& counts_;
    std::unique_ptr<journal::Writer> writer_;
    Instant flushed_at_;
    Instant attest_at_;
    records::EntryWriter entry_;
    // These two are filled in again and again. To clear a new one costs as much as to encode it.
    records::Record answer_;
    records::Record report_{.kind = records::Kind::report};
    std::deque<Unsaved> unsaved_;
    std::set<std::uint64_t> held_;  // Approvals that are neither released nor withdrawn yet.
    const Duration gather_max_;
    const bool is_shadow_;
    bool passes_all_labels_ = is_shadow_;
    std::uint64_t appended_serial_;
    std::int64_t wall_offset_ns_ = 0;
    std::uint64_t added_serial_;
    std::uint64_t noted_serial_;
    std::vector<Price> noted_prices_ = std::vector<Price>(prices_noted_max);  // By position.
    std::vector<Client> clients_;  // By connection, in the places that the check gives them.
    std::map<OrderId, std::string> awaiting_;  // Labels whose answers are still to come.
    std::string venue_labels_;
    Blocker blocker_;  // Of the next answer.
    std::pair<std::uint64_t, std::string> cancel_labels_;
    std::pair<Token, std::string> other_cancel_labels_;
    bool has_labels_ = false;  // A caller that never gives any costs no look-up.
};

// Counts a duration in one of GatewayView's histograms.
template <std::size_t Size>
void count_duration(std::array<std::uint64_t, Size>& histogram, Duration duration) {
    const auto bits = std::bit_width(static_cast<std::uint64_t>(duration.count()));
    ++histogram[std::min<std::size_t>(bits, Size - 1)];
}

}  // namespace headroom::gateway
