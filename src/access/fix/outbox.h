// A session's sequence numbers and its outgoing messages.
//
// An answer leaves before the journal has it, so numbers are *reserved* ahead, and a successor
// starts above them. A message that reports a change must not leave before that change is saved,
// nor hold up the answers behind it. So it is *owed*, with no number, until then. A successor can't
// tell whether an owed message has left, and sends it with PossResend.
#pragma once

#include <map>

#include "fix/numbering.h"
#include "fix/session_log.h"
#include "fix_codec/codec.h"

namespace headroom::fix {

class Outbox final : public Numbering {
public:
    using Position = SessionLog::Position;

    // So many can be resent, whatever they are.
    static constexpr std::size_t recent_max = 20'000;
    static constexpr int reserved_ahead = 10'000;

    // `clock_ns` is the store's. A report of a trade or of an order's end is kept for `memory`.
    Outbox(SessionLog& log, const std::int64_t& clock_ns, Duration memory)
        : log_(log), clock_ns_(clock_ns), memory_(memory) {}

    void replay(Kind kind, Bytes record);
    // After the last record, and with the numbers that were saved. A file's messages are undated.
    void resume(bool are_dated);

    void keep(Sequence sequence, const std::string& text) override;
    [[nodiscard]] std::optional<Message> first_kept_from(Sequence sequence) const override;
    void note_untold(Sequence sequence, bool may_have_left) override;
    void note_told(Sequence sequence) override;
    void confirm_before(Sequence sequence) override;
    void reset() override;

    // The messages that have been numbered may leave once the log has saved up to the result.
    Position reserve();
    // No later message leaves until a save has shown that the session is still this gateway's. One
    // that is cut off from the keepers can't tell that it has been taken over.
    void prove_tenure();
    // For a gateway that stops in good order, so that its client meets no gap.
    void give_back_numbers();

    void owe(std::uint64_t ticket, Outgoing message);
    [[nodiscard]] bool owes_for(std::uint64_t ticket) const { return owing_.contains(ticket); }
    [[nodiscard]] std::size_t owed() const { return owed_.size(); }
    // The oldest, if it is saved. The caller must number it.
    std::optional<Outgoing> take_owed();

    // Appends a few messages again, and forgets those that it need not keep. True after the last.
    void begin_rewrite();
    bool rewrite(std::size_t count);

private:
    struct Kept {
        std::string text;
        std::int64_t kept_ns = 0;
    };
    struct Owed {
        Outgoing message;
        std::uint64_t ticket = 0;
        Position needs = 0;
    };
    struct Reservation {
        std::int32_t before = 0;
        Position position = 0;
    };

    [[nodiscard]] bool must_keep(Sequence sequence, const Kept& kept) const;

    SessionLog& log_;
    const std::int64_t& clock_ns_;
    const Duration memory_;
    // Trees, because a hash table would stall every client each time that it grew.
    std::map<int, Kept> kept_;
    std::map<int, bool> untold_;  // Some of their sequences. True for one that may have left.
    std::map<std::int64_t, Owed> owed_;           // In their order. A place may be used again.
    std::map<std::uint64_t, std::size_t> owing_;  // How many are about each ticket.
    std::int32_t reserved_before_ = 0;
    std::deque<Reservation> reservations_;
    int rewritten_before_ = 0;
    int recent_from_ = 0;
};

}  // namespace headroom::fix
