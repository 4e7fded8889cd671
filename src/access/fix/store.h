// What one FIX session must remember: its orders, its sequence numbers and its messages. They share
// one journal on the keepers, so they are always of the same moment, and outlive any machine. What
// is finished moves on to the annals, so that this journal stays short.
//
// To forget an order early is to let it trade twice, and the wall clock can step by any amount. So
// the store keeps a clock of its own, of time that is known to have passed. It stands still from
// one holder's last write until the next takes over.
#pragma once

#include "fix/doubted_names.h"
#include "fix/names_ahead.h"
#include "fix/notebook.h"
#include "fix/old_file.h"
#include "fix/outbox.h"
#include "fix/ticket_records.h"
#include "fix/ticket_table.h"

namespace headroom::fix {

struct Moment {
    Instant now;
    std::int64_t wall_ns = 0;
};

// What a session begins from, if its journal is empty.
struct Beginning {
    std::filesystem::path old_file;
    // If there is no such file, there never was one.
    bool has_lost_no_file = false;
};

struct Holder {
    std::uint64_t gateway = UINT64_MAX;  // Earlier releases didn't say.
    std::uint64_t ring_identity = 0;
};

class Store {
public:
    // Reads a journal that is held. Any thread may do it.
    // Only a session's own gateway has a beginning for it. After a loss, `used` are the ClOrdIDs
    // that this gateway has noted.
    static Result<std::unique_ptr<Store>> open(const SessionName& name,
                                               std::unique_ptr<SessionJournal> journal,
                                               const std::optional<Beginning>& beginning,
                                               Moment moment, Annals::Options annals,
                                               const std::vector<Notebook::Name>& used);
    [[nodiscard]] bool is_lost() const { return log_.is_lost() || annals_.is_lost(); }
    // It is the last one until set_holder().
    [[nodiscard]] Holder holder() const { return holder_; }
    void set_holder(Holder holder) { log_.append(Kind::holder, bytes_of(holder_ = holder)); }
    [[nodiscard]] OldFile old_file() const { return old_file_; }
    // An earlier holder may have answered requests that the journal lacks. Any of those that left
    // has a doubted name.
    [[nodiscard]] bool was_taken_over() const { return was_taken_over_; }
    // An earlier release's file may have been lost, damaged or an older copy. So an order that the
    // store doesn't know may be live.
    [[nodiscard]] bool may_have_forgotten_any() const { return !expired(numbers_.loss_ns); }
    // Before a Logon is answered. A client that is past its first number may have had a session
    // that is wholly lost.
    void before_logon(Sequence sequence) {
        if (std::exchange(may_be_wholly_lost_, false) && sequence > 1) outbox_.skip_lost_numbers();
    }
    void on_logon();
    // For a successor: a client may get answers, from now on, to requests that are not saved.
    void set_may_lack_requests(bool may) { numbers_.may_lack_requests = may ? 1 : 0; }
    [[nodiscard]] bool may_lack_requests() const { return numbers_.may_lack_requests != 0; }
    [[nodiscard]] const std::string& client() const { return owner_->client; }
    // For a session that has no client any more. Once it remembers no order, its journal is
    // dropped.
    void discard_if_spent();
    [[nodiscard]] bool is_discarded() const { return is_discarded_; }

    [[nodiscard]] bool is_full() const;
    Ticket& add_ticket(const std::string& name) { return tickets_.add(++counters_.order_id, name); }
    Ticket& add_ticket(const std::string& name, const Stretch::Place& place) {
        return tickets_.add(place.number, name);
    }
    // One that an earlier holder had numbered, but not saved.
    Ticket& add_ticket(StoredTicket unsaved) { return tickets_.add(std::move(unsaved)); }
    void add_name(Ticket& ticket, const std::string& name) { tickets_.add_name(ticket, name); }
    // For one of its last two names, whose request has been refused. Save the ticket afterwards.
    void set_name_aside(Ticket& ticket, const std::string& name);
    // A ClOrdID that has had its answer, and is no order's.
    Ticket& spend_name(const std::string& name, std::string text);
    // A closed one is good only until flush().
    [[nodiscard]] Ticket* find(std::uint64_t number);
    [[nodiscard]] Ticket* find(const std::string& name);
    // False while find() would need the annals, and they are still being read.
    [[nodiscard]] bool can_find(std::uint64_t number) const;
    [[nodiscard]] bool can_find(const std::string& name) const;
    // For one that isn't found: an order may have had it that ended millions of orders ago, or
    // that the journal has lost.
    [[nodiscard]] bool may_have_had(const std::string& name) const;
    // By number. The other closed ones are in the annals.
    [[nodiscard]] std::vector<Ticket*> tickets_at_hand();
    [[nodiscard]] std::uint64_t last_number() const { return counters_.order_id; }
    // For a change that reaches no further back than its last two legs and names.
    void save(Ticket& ticket);
    void save_status(Ticket& ticket);  // For one that is open.
    void save_whole(Ticket& ticket) { append(ticket, true); }
    [[nodiscard]] std::uint64_t next_exec_id() { return ++counters_.exec_id; }
    [[nodiscard]] std::uint64_t last_exec_id() const { return counters_.exec_id; }
    // The last that the journal had. Nothing is known of a session that this holder began.
    [[nodiscard]] std::uint64_t inherited_exec_id() const { return inherited_exec_id_; }
    [[nodiscard]] std::int64_t clock_ns() const { return counters_.clock_ns; }
    [[nodiscard]] Duration age_of(const StoredTicket& ticket) const {
        return Duration{counters_.clock_ns - ticket.changed_ns};
    }
    [[nodiscard]] NamesAhead& ahead() { return ahead_; }
    [[nodiscard]] DoubtedNames& doubted() { return doubted_; }
    [[nodiscard]] Annals& annals() { return annals_; }
    [[nodiscard]] Outbox& outbox() { return outbox_; }
    [[nodiscard]] SessionLog& log() { return log_; }

    // Moves the clock on.
    void on_tick(Instant now);
    // Sends all changes so far to the journal, as one, and learns which are saved. True if it has
    // more to do at once.
    bool flush();

private:
    template <class Number>
    struct NumbersOf {
        Number next_outgoing = 1;
        Number next_incoming = 1;
        std::int32_t may_lack_requests = 0;
        std::int32_t unsure = 0;  // The loss counts from the next Logon.
        std::int64_t loss_ns = 0;

        friend bool operator==(const NumbersOf&, const NumbersOf&) = default;
    };
    using Numbers = NumbersOf<Sequence>;
    // Format 1 has none, and its times are the wall clock's.
    struct Counters {
        std::uint64_t order_id = 0;
        std::uint64_t exec_id = 0;
        std::int64_t clock_ns = 0;
        std::int64_t clock_offset_ns = 0;  // What to add to the holder's elapsed time.
    };
    struct Closed {
        Ticket* ticket = nullptr;  // Unless it has another number by now.
        std::uint64_t number = 0;
        SessionLog::Position logged_to = 0;
        Text record;  // If this holder has made it.
    };
    // The journal is kept short by appending all that matters again, a little at a time, and then
    // dropping what came before.
    struct Rewrite {
        journal::Index first_entry = 0;
        SessionLog::Position began = 0;
        journal::Index first_in_annals = 0;
        std::size_t next_ticket = 0;  // SIZE_MAX after the last.
        std::uint32_t next_span = 0;
        journal::Index last_in_annals = 0;
        std::optional<SessionLog::Position> ended;
    };

    Store(std::unique_ptr<SessionJournal> journal, Annals::Options annals)
        : log_(std::move(journal)), annals_(std::move(annals), counters_.clock_ns, names_) {}
    Result<> begin(const Beginning& beginning, Moment moment);
    void replay(Kind kind, Bytes record);
    void resume(const SessionName& name, Moment moment);
    void start_clock(Moment moment);
    void append(Ticket& ticket, bool whole);
    Ticket* recall(Bytes record);
    bool move_closed();
    void append_numbers(bool even_unchanged);
    void begin_rewrite();
    bool continue_rewrite();
    void rewrite_next();
    void end_rewrite();
    [[nodiscard]] bool expired(std::int64_t since_ns) const {
        return counters_.clock_ns - since_ns > memory.count();
    }

    SessionLog log_;
    std::optional<Owner> owner_;
    Holder holder_;
    OldFile old_file_ = OldFile::absent;
    bool was_taken_over_ = false;
    bool may_be_wholly_lost_ = false;
    bool is_discarded_ = false;
    std::uint64_t inherited_exec_id_ = UINT64_MAX;
    Numbers numbers_;
    Numbers numbers_logged_;
    Counters counters_;
    Counters counters_logged_;
    NameSpans names_{counters_.clock_ns};
    NamesAhead ahead_{log_, counters_.order_id, counters_.clock_ns};
    DoubtedNames doubted_{log_};
    Annals annals_;
    Outbox outbox_{log_, annals_};
    Tickets replayed_;
    TicketTable tickets_;
    Buffer record_;
    Texts closed_records_;
    std::deque<Closed> closed_;  // Oldest first.
    SessionLog::Position flushed_to_ = 0;
    std::optional<Rewrite> rewrite_;
    SessionLog::Position rewrite_at_ = 0;
    std::int64_t rewrite_at_ns_ = 0;
    bool is_rewrite_due_ = false;  // Once that of the annals has ended.
};

}  // namespace headroom::fix
