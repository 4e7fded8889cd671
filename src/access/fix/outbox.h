// A session's sequence numbers and its outgoing messages.
//
// An answer leaves before the journal has it, so numbers are *reserved* ahead, and a successor
// starts above them. A message that reports a change must not leave before that change is saved,
// nor hold up the answers behind it. So it is *owed*, with no number, until then. A successor can't
// tell whether an owed message has left, and sends it with PossResend.
#pragma once

#include <map>

#include "fix/annals.h"
#include "fix/numbering.h"
#include "fix/texts.h"

namespace headroom::fix {

class Outbox final : public Numbering {
public:
    using Position = SessionLog::Position;

    Outbox(SessionLog& log, Annals& annals) : log_(log), annals_(annals) {}

    // So many can be resent, whatever they are.
    void set_recent_max(std::size_t count) { recent_max_ = count; }
    void replay(Kind kind, Bytes record);
    // After the last record, and with the numbers that were saved.
    void resume(std::int64_t wall_ns);

    void keep(Sequence sequence, const Letter& letter, std::int64_t sent_us, bool leaves) override;
    [[nodiscard]] std::optional<Message> first_kept_from(Sequence sequence) override;
    void note_resent(Sequence sequence) override;
    void note_told(Sequence first, Sequence end) override;
    void confirm_before(Sequence sequence) override;
    // The client may not have read those that were sent from then on.
    void doubt_since(std::int64_t sent_us);
    void reset() override;
    [[nodiscard]] bool can_resend_from(Sequence sequence) const {
        return sequence > era_.last_in_annals || annals_.is_ready();
    }

    // The messages that have been numbered may leave once the log has saved up to the result.
    Position reserve();
    // No later message leaves until a save has shown that the session is still this gateway's. One
    // that is cut off from the keepers can't tell that it has been taken over.
    void prove_tenure();
    // Leaves out more numbers than records that are lost can have given out.
    void skip_lost_numbers() { counted_from_ = next_outgoing += 10'000'000; }
    // For a gateway that stops in good order, so that its client meets no gap.
    void give_back_numbers();

    // Gives its place among those that are owed.
    std::int64_t owe(const Letter& letter);
    [[nodiscard]] bool owes(std::int64_t place) const {
        return !owed_.empty() && place >= owed_.front().head.sequence;
    }
    [[nodiscard]] std::size_t owed() const { return owed_.size(); }
    // The oldest, if it is saved. It is owed no more once this very letter has been kept.
    [[nodiscard]] std::optional<Letter> next_owed() const;

    void on_tick(Instant now);
    // Lets a few old messages go. True if more are due.
    bool tidy();
    // Each step appends one message again. True after the last.
    void begin_rewrite() { rewritten_before_ = 0; }
    bool rewrite();

private:
    struct Kept {
        MessageHead head;  // One that is owed has its place for a sequence.
        Text fields;
        Position needs = 0;
    };
    struct Reservation {
        Sequence before = 0;
        Position position = 0;
    };
    // From one reset to the next.
    struct Era {
        Sequence base = 0;  // What the annals add to its numbers.
        Sequence last_in_annals = 0;
    };
    struct Receipts {
        Sequence first = 0;
        Sequence end = 0;
        Receipt receipt = Receipt::told;
        std::array<char, 7> padding{};
    };

    void replay_whole(Bytes record);
    void replay(const Receipts& receipts);
    Kept* first_from(Sequence sequence);
    std::deque<Kept>::iterator recent_from(Sequence sequence);
    void note(const Receipts& receipts);
    void append(Kind kind, const Kept& kept);
    Text flagged(const Text& fields);

    SessionLog& log_;
    Annals& annals_;
    Texts texts_;
    std::size_t recent_max_ = SIZE_MAX;
    std::deque<Kept> recent_;
    std::map<Sequence, Kept> older_;  // Only those that the client may lack.
    std::deque<Kept> owed_;
    std::map<std::int64_t, Kept> replayed_owed_;
    std::int64_t next_place_ = 1;  // A place may be used again.
    Era era_;
    Sequence reserved_before_ = 0;
    std::deque<Reservation> reservations_;
    Sequence used_lately_ = 0;
    Sequence counted_from_ = 0;
    Instant count_at_;
    Sequence rewritten_before_ = 0;
};

}  // namespace headroom::fix
