// What an incarnation's journal holds: every answer, and what became of each approval.
//
// An entry is a header and its records. Numbers are variable-length and mostly differences from the
// record before, which keeps an order and its release to about 26 bytes.
#pragma once

#include <functional>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "base/wire.h"
#include "protocol/blocker.h"

namespace headroom::records {

enum class Kind : std::uint8_t {
    approval,
    denial,
    voided,  // A stricter answer setting ran out of time: the client got a refusal for `token`.
    report,  // The exchange's word on `token`. A trade has a quantity and a price.
    // Somebody asked to cancel `token`. With a serial of zero, it was for all of `account`'s orders
    // in `instrument`. Only a request with labels is recorded.
    cancel_request,
};

// A record whose token names another incarnation was salvaged from that one's ring. It may be in
// that one's journal too.
struct Record {
    Kind kind = Kind::approval;
    Reason reason = Reason::none;
    ReportKind report = ReportKind::fill;
    Side side = Side::buy;
    bool is_market = false;
    ShortSale short_sale = ShortSale::none;
    Token token;  // Only approvals and denials keep the unit charge.
    std::uint32_t connection = 0;
    std::uint64_t sequence = 0;
    AccountId account{};
    InstrumentId instrument{};
    Quantity quantity = 0;
    Price price;
    std::uint64_t replaces = 0;  // For an amend, the serial that it replaces.
    Money charge;
    std::int64_t wall_us = 0;  // For approvals and denials. The others have their entry's.
    Handling handling;         // For approvals and denials.
    // The feed's price at the check, which for an option is its underlying's.
    std::optional<Price> market;
    std::string labels;  // Packed. For approvals, denials and cancel requests.
    CancelCause cause = CancelCause::exchange;  // These two as in a Report.
    std::uint16_t asker = 0;
    Blocker blocker{};  // For denials.
    // For approvals and denials: one more than the index of the exchange, if the order chose one.
    std::uint8_t venue = 0;

    [[nodiscard]] bool is_trade() const {
        return kind == Kind::report && Report{.kind = report}.is_trade();
    }
    [[nodiscard]] bool is_answer() const { return kind == Kind::approval || kind == Kind::denial; }
    // These two denials say nothing of what became of the id, which may have been used before.
    [[nodiscard]] bool is_of_spent_id() const {
        return reason == Reason::id_too_old || reason == Reason::stale_connection;
    }

    friend bool operator==(const Record&, const Record&) = default;
};

struct EntryHeader {
    // Version 4 has no legs or venues, 3 no blockers, 2 no market prices, labels, causes or last
    // days, and 1 no marks, handling or time.
    std::uint64_t version : 8 = 5;
    // When the entry was closed, which is within a few ticks of its reports' arrival.
    std::int64_t wall_us : 56 = 0;
    Incarnation incarnation{};
    // This entry and those before it hold all approvals up to here, and any voiding of them. One
    // above it was still held back by a stricter answer setting, and may have gone either way.
    std::uint64_t last_serial = 0;
};

static_assert(sizeof(EntryHeader) == 24);

class EntryWriter {
public:
    void begin(Incarnation incarnation);
    void add(const Record& record);
    // Valid until the next begin().
    [[nodiscard]] Bytes finish(std::uint64_t last_serial, std::int64_t wall_us = 0);
    [[nodiscard]] std::size_t size() const { return size_; }

private:
    Buffer bytes_;
    std::size_t size_ = 0;
    Incarnation incarnation_{};
    Record previous_;
};

Result<EntryHeader> read_header(Bytes entry);
Result<std::vector<Record>> read_entry(Bytes entry);
// After a failure, it has visited the records before the damage.
Result<> visit_entry(Bytes entry, const std::function<void(const Record&)>& visit);

}  // namespace headroom::records
