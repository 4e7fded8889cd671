// The queue from the check thread to the agent thread, which is also the record of an answer until
// it is saved. It lives in shared memory, so the next process finds what a crashed one left.
//
//   | header: format, incarnations | head | tail | record 0 | record 1 | ... | record capacity-1 |
//
// A record's serial is its position plus one. The check thread writes at the head. The agent moves
// the tail only past records that are saved, so the tail is also the last acknowledged serial.
#pragma once

#include <array>
#include <atomic>
#include <span>
#include <string>
#include <utility>

#include "base/prefetch.h"
#include "base/result.h"
#include "base/units.h"

namespace headroom::gateway {

enum class Entry : std::uint8_t {
    answer,         // An approval or a denial.
    held_approval,  // The order may not leave until a `release` names it.
    release,        // With no serial in `related`: of the connection's orders up to `sequence`, or
                    // with a `quantity` of that one alone. See Holdback.
    withdrawal,     // The held approval was turned into a refusal.
    wish,           // An order is waiting for budget.
    cancel,
    report,          // From the caller's own exchange connection.
    foreign_cancel,  // The caller knew that the token is another incarnation's.
    mass_cancel,
    handling,  // The rest of the record before it. They are committed as one.
    right,     // The approval before it took `quantity` of the right to trade.
    // Labels of `quantity` bytes, for the order with this connection and sequence, or with a
    // sequence of zero for all of the connection's.
    labels,
    cancel_labels,  // Those of a cancel. `sequence` is its serial, or zero for a mass cancel.
    excuse,         // The unmarked approval `related` took `quantity` of the right to close.
    excuse_wish,    // An unmarked order would be charged less with so much of that right.
    blocker,        // Its text is the Blocker of the denial that follows.
};

struct RingRecord {
    Incarnation incarnation{};
    Instant decided;
    Price price;
    Money unit_charge;
    Money charge;
    std::uint64_t sequence = 0;
    std::uint64_t venue_data = 0;
    std::uint64_t related = 0;  // The serial that this amends, releases, cancels or reports on.
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    std::uint32_t connection = 0;
    std::uint16_t check_ns = 0;  // Zero unless this check was timed.
    Entry entry = Entry::answer;
    Reason reason = Reason::none;
    union {
        VenueId venue = usual_venue;  // In an answer.
        ReportKind report;
    };
    Side side = Side::buy;
    bool is_market : 1 = false;
    std::uint8_t generation : 7 = 0;  // Of the account, in an answer.
    bool closes : 1 = false;
    bool has_handling : 1 = false;  // The next record holds it.
    ShortSale short_sale : 5 = ShortSale::none;
    bool keeps_charge : 1 = false;  // An amend that the check took to add nothing.

    [[nodiscard]] bool approves() const {
        return entry == Entry::held_approval || (entry == Entry::answer && reason == Reason::none);
    }
};
static_assert(sizeof(RingRecord) == 88);

class Ring {
public:
    static std::size_t bytes_for(std::uint32_t capacity);
    // Takes over the ring in `memory`, or makes one if the memory is zeroed. It must be aligned to
    // 64 bytes, and no other process may still be using it.
    static Result<Ring> attach(std::span<std::byte> memory);

    // For the check thread.
    [[nodiscard]] bool has_room(std::uint64_t records) {
        if (head_ + records <= tail_seen_ + capacity_) return true;
        tail_seen_ = tail();
        return head_ + records <= tail_seen_ + capacity_;
    }
    // Where the next record is built. The caller has made sure that there is room.
    [[nodiscard]] RingRecord* next() { return &records_[head_ & (capacity_ - 1)]; }
    [[nodiscard]] std::uint64_t next_serial() const { return head_ + 1; }
    // Returns the serial of the record that was built. The agent may read it at once.
    std::uint64_t commit() {
        header_->head.store(++head_, std::memory_order_release);
        for (const void* line : lines_of(head_ + prefetch_ahead)) prefetch_to_write(line);
        return head_;
    }
    std::uint64_t push(const RingRecord& record) {
        *next() = record;
        return commit();
    }
    // As commit(), with a second record for a handling that is not plain. There must be room for
    // both. Unless it `is_last`, the agent sees it only with the next, whose handling isn't plain.
    void commit_with(const Handling& handling, bool is_last = true) {
        if (handling.is_plain()) [[likely]]
            return void(commit());
        next()->has_handling = true;
        const Incarnation incarnation = next()->incarnation;
        ++head_;
        const auto words = std::bit_cast<HandlingWords>(handling);
        *next() = {.incarnation = incarnation,
                   .sequence = words[0],
                   .venue_data = words[1],
                   .entry = Entry::handling};
        is_last ? commit() : ++head_;
    }
    // Pushes the record with `text` in the fields that it doesn't need, and in more records if need
    // be. False if that would not leave room for `spared` others.
    [[nodiscard]] bool push_with(RingRecord record, std::string_view text, std::uint64_t spared);
    // The agent takes this line whenever it looks for records.
    void prefetch_head() const { prefetch_to_write(&header_->head); }
    // The ring is on small pages, whose addresses a core forgets whenever another process has it.
    void prefetch_next() const {
        prefetch_to_write(&at(head_));
        prefetch_head();
    }

    // For both threads, each through its own copy of the Ring.
    [[nodiscard]] std::uint64_t capacity() const { return capacity_; }
    [[nodiscard]] std::uint64_t head() const {
        return header_->head.load(std::memory_order_acquire);
    }
    [[nodiscard]] std::uint64_t tail() const {
        return header_->tail.load(std::memory_order_acquire);
    }
    [[nodiscard]] const RingRecord& at(std::uint64_t position) const {
        return records_[position & (capacity_ - 1)];
    }

    // For the agent.
    // Of the record at `position`, which must not be behind the tail.
    [[nodiscard]] Handling handling_at(std::uint64_t position) const {
        if (!at(position).has_handling) return {};
        const RingRecord& rest = at(position + 1);
        return std::bit_cast<Handling>(HandlingWords{rest.sequence, rest.venue_data});
    }
    [[nodiscard]] std::string text_at(std::uint64_t position) const;
    void prefetch(std::uint64_t position) const {
        for (const void* line : lines_of(position)) prefetch_to_read(line);
    }
    void prefetch_ends() const {
        prefetch_to_read(header_);
        prefetch_to_write(&header_->tail);
    }
    void set_tail(std::uint64_t position) {
        header_->tail.store(position, std::memory_order_release);
    }
    // The last incarnation that had an entry saved, or none.
    [[nodiscard]] Incarnation last_saver() const { return header_->last_saver; }
    void set_last_saver(Incarnation incarnation) { header_->last_saver = incarnation; }
    // Returns the incarnation that had the ring before.
    Incarnation hand_to(Incarnation next) { return std::exchange(header_->incarnation, next); }

private:
    static constexpr std::uint64_t prefetch_ahead = 4;
    using HandlingWords = std::array<std::uint64_t, 2>;

    struct Header {
        alignas(64) std::uint64_t format;
        Incarnation incarnation;
        Incarnation last_saver;
        alignas(64) std::atomic<std::uint64_t> head;
        alignas(64) std::atomic<std::uint64_t> tail;
    };

    // A third line, if the record has one, is the first of the next record.
    [[nodiscard]] std::array<const void*, 2> lines_of(std::uint64_t position) const {
        const auto* start = reinterpret_cast<const std::byte*>(&at(position));
        return {start, start + cache_line_bytes};
    }

    Header* header_ = nullptr;
    RingRecord* records_ = nullptr;
    std::uint64_t capacity_ = 0;
    std::uint64_t head_ = 0;
    std::uint64_t tail_seen_ = 0;
};

}  // namespace headroom::gateway
