// What one FIX session must remember across a restart: its sequence numbers, the messages that it
// may have to resend, and its orders. They share one log, so they are always of the same moment.
//
// To forget an order early is to let it trade twice, and the wall clock can step by any amount. So
// the store keeps a clock of its own, of time that is known to have passed. It stands still from
// the last write before a reboot until the next start.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "base/units.h"
#include "fix/numbering.h"
#include "fix/session_log.h"
#include "fix/ticket.h"

namespace headroom::fix {

struct Moment {
    Instant now;
    std::int64_t wall_ns = 0;
};

class Store final : public Numbering {
public:
    static constexpr std::size_t messages_max = 20'000;
    // How long a closed order, and so its ClOrdID, is remembered.
    static constexpr Duration memory = std::chrono::hours(24);

    // Reads the file, if there is one, and rewrites it without what has been forgotten. With
    // neither file, the session is new only if no witness has been lost since the cluster began.
    static Result<std::unique_ptr<Store>> open(const LogPaths& paths, bool witnesses_whole,
                                               Moment moment, DiskJobRunner runner = {});
    // Where a damaged file was kept, if open() met one.
    [[nodiscard]] const std::filesystem::path& damaged_copy() const { return damaged_copy_; }

    // The order with this ClOrdID, if the file remembers one. The file may be in use.
    static Result<std::optional<Ticket>> look_up(const std::filesystem::path& log,
                                                 const std::string& name);

    void keep(int sequence, const std::string& text) override;
    [[nodiscard]] std::optional<Message> first_kept_from(int sequence) const override;
    void reset() override;
    void note_untold(int sequence, bool may_have_left) override;
    void note_told(int sequence) override;
    void confirm_before(int sequence) override;
    [[nodiscard]] std::vector<Message> untold() const override;
    [[nodiscard]] std::uint64_t next_exec_id() { return ++counters_.exec_id; }

    Ticket& add_ticket();
    void add_name(Ticket& ticket, const std::string& name);
    [[nodiscard]] Ticket* find(std::uint64_t number);
    [[nodiscard]] Ticket* find(const std::string& name);
    [[nodiscard]] const std::map<std::uint64_t, Ticket>& tickets() const { return tickets_; }
    // The numbers of those that were not closed when last saved.
    [[nodiscard]] const std::set<std::uint64_t>& open_tickets() const { return open_; }
    // For a change that reaches no further back than its last two legs and names.
    void save(Ticket& ticket);
    void save_whole(const Ticket& ticket) { append(Kind::ticket, ticket); }
    [[nodiscard]] Duration age_of(const Ticket& ticket) const {
        return Duration{counters_.clock_ns - ticket.changed_ns};
    }
    // Moves the clock on, and forgets a few of the orders that are due.
    void on_tick(Instant now);
    // All changes so far survive a power cut, as one, once the log has synced up to the result.
    SessionLog::Position commit();
    [[nodiscard]] const SessionLog& log() const { return *log_; }

    // A store that lost its end, or its disk, may have forgotten orders that are live.
    void on_logon(int sequence) override;
    [[nodiscard]] bool may_have_forgotten(int sequence) const {
        return sequence < numbers_.trusted_from;
    }
    [[nodiscard]] bool may_have_forgotten_any() const;

private:
    enum class Kind : std::uint8_t {
        numbers,
        message,
        reset,
        ticket,
        counters,
        change,
        untold,
        told,
        unconfirmed
    };
    struct Numbers {
        std::int32_t next_outgoing = 1;
        std::int32_t next_incoming = 1;
        std::int32_t trusted_from = 0;
        std::int32_t unsure = 0;  // Until the next logon shows how far the client had got.
        std::int64_t loss_ns = 0;

        friend bool operator==(const Numbers&, const Numbers&) = default;
    };
    // Version 1 of the file has none, and its times are the wall clock's.
    struct Counters {
        std::uint64_t order_id = 0;
        std::uint64_t exec_id = 0;
        std::int64_t clock_ns = 0;
        std::int64_t clock_offset_ns = 0;  // What to add to this boot's elapsed time.
    };

    // Before a ticket that lacks so many of its first legs and names.
    struct Unchanged {
        std::uint32_t legs = 0;
        std::uint32_t names = 0;
    };

    template <class... Parts>
    void append(Kind kind, const Parts&... parts) {
        scratch_.clear();
        wire::put(scratch_, kind);
        (wire::put(scratch_, parts), ...);
        log_->append(scratch_);
    }
    Result<bool> load(const LogPaths& paths, bool witnesses_whole, Moment moment);
    void replay(Bytes record);
    void add_message(Message message);
    void file_under_state(const Ticket& ticket);
    void replay_change(Bytes record);
    void start_clock(Moment moment, bool same_boot);
    [[nodiscard]] bool expired(std::int64_t since_ns) const {
        return counters_.clock_ns - since_ns > memory.count();
    }

    std::unique_ptr<SessionLog> log_;
    std::filesystem::path damaged_copy_;
    Buffer scratch_;
    Numbers numbers_;
    Numbers numbers_logged_{.next_outgoing = 0};
    Counters counters_;
    Counters counters_logged_;
    std::deque<Message> messages_;
    std::map<int, bool> untold_;  // Some of their sequences. True for one that may have left.
    // Trees, because a hash table would stall every client each time that it grew.
    std::map<std::uint64_t, Ticket> tickets_;
    std::map<std::string, std::uint64_t> names_;
    std::set<std::uint64_t> open_;
    // When each was saved, and its number. Oldest first.
    std::deque<std::pair<std::int64_t, std::uint64_t>> closed_;
};

}  // namespace headroom::fix
