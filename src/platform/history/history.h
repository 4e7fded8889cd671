// Everything that the audit reads: what clients, exchanges, the feed and the nodes saw in one run.
//
// A run records, through one Recorder in each process (or one in all, in memory):
//   each Gateway object   a ClientLog: every order with its answer, and every acknowledgement
//   whoever stands in     a ClientLog of the orders refused for a dead or paused gateway
//   each exchange         Log<OrderEvent> and Log<FillRecord>
//   the feed              Log<TickRecord>
//   each life of a node   Log<TraceRecord>
//   the driver            Log<FaultRecord> and the Setup; then, with all healed and settled, the
//                         Books and the journals' approvals in any number of Log<ApprovalRecord>
#pragma once

#include "history/segment.h"
#include "protocol/credit_tree.h"
#include "protocol/operator.h"

namespace headroom::history {

// A tree of limits above the account, from when it was in force until the next was given.
struct CreditPeriod {
    std::int64_t from_ns = 0;
    std::int64_t to_ns = INT64_MAX;
    std::vector<CreditRow> rows;
};

struct Setup {
    Settings settings;
    std::vector<Instrument> instruments;  // As in Reference, with any added while trading.
    std::vector<Account> accounts;
    std::int64_t start_ns = 0;  // Time 0 of the workload.
    std::int64_t end_ns = 0;    // The end of its schedule.
    // Counted from the workload, not from answers. Retries and amends count.
    std::uint64_t orders_scheduled = 0;
    // A history that was cut down holds only accounts whose id % share_count is share_index.
    std::uint32_t share_index = 0;
    std::uint32_t share_count = 1;
    double tick_step = 0;  // Its tape may be off by this fraction.
    // What the system that wrote it could do. If it did not count by scenario, its books hold the
    // sum of its charges, and a cap is on the limit and not on equity.
    bool counts_by_scenario = true;
    bool gateways_ask = false;
    bool scales_threshold = true;  // By threshold_for(). Releases up to a579be9 did not.
    // The longest that a message takes with no fault, if the facts don't tell. It is negative if
    // that is unknown, or if stalls were not traced, as in releases up to 1fbdca7.
    std::int64_t hop_ns = -1;
    std::vector<CreditPeriod> credit;
    // When each open-day was given, and when it was in force.
    std::vector<std::pair<std::int64_t, std::int64_t>> days_opened;
};

struct Books {
    std::int64_t asked_ns = 0;            // Just before the first query.
    std::vector<AccountDetail> accounts;  // Every account, from its shard's leader.
    // Every live gateway, with its accounts. If budgets may be moving, ask each both before and
    // after the shards, and keep both answers in that order.
    std::vector<GatewayView> gateways;
};

// A Setup or the Books is a log of single bytes, and the node's index says which. Release 4b40c14
// wrote a `first_setup`, and those up to 0.5 a `second_setup`.
enum class Document : std::uint32_t { first_setup, books, facts, second_setup, setup };

// Appends records of one type. For one thread at a time.
template <class Record>
class Log {
public:
    explicit Log(std::shared_ptr<Segment> segment) : segment_(std::move(segment)) {}
    void append(const Record& record) { segment_->append(record); }
    [[nodiscard]] std::uint64_t size() const { return segment_->header().count; }

private:
    std::shared_ptr<Segment> segment_;
};

using Segments = std::vector<std::shared_ptr<const Segment>>;

struct History {
    Setup setup;
    std::optional<Books> books;
    std::string facts;  // A JSON object of report keys that only the driver knows, or nothing.
    ClockId clock;      // The driver's, for the times in `setup` and `books`.
    Segments segments;
};

// Reads every history file under the folder, at any depth, so that the folders of several machines
// can lie side by side.
Result<History> load(const std::filesystem::path& folder);
Result<Segments> read_segments(const std::filesystem::path& folder);

std::string file_name(const Header& header);

// Its calls throw std::system_error if a file can't be made.
class Recorder {
public:
    // Keeps all in memory, on one clock.
    Recorder() = default;
    // Writes files on this machine's clock. Any number of processes may share the folder.
    explicit Recorder(std::filesystem::path folder);

    // Memory for `capacity` records is taken and touched now.
    template <class Record>
    Log<Record> open(NodeId node, std::size_t capacity = 64, std::uint64_t writer = 0) {
        return Log<Record>(create(Record::type, sizeof(Record), node, capacity, writer));
    }
    void write(const Setup& setup);
    void write(const Books& books);
    void write_facts(std::string_view json);

    // A number that no other writer of this history has.
    std::uint64_t new_writer();
    // Stamps later logs with another machine's clock.
    void set_clock(ClockId clock) { clock_ = clock; }
    // What has been recorded. Nothing may be appended while the result is in use.
    [[nodiscard]] Result<History> history() const;

private:
    std::shared_ptr<Segment> create(RecordType type, std::size_t record_bytes, NodeId node,
                                    std::size_t capacity, std::uint64_t writer);
    void write_document(Document document, Bytes bytes);

    std::filesystem::path folder_;
    ClockId clock_;
    std::uint64_t writers_ = 0;
    Segments segments_;
};

}  // namespace headroom::history
