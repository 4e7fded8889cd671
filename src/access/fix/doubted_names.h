// The ClOrdIDs under which an earlier holder of the session may have let an order leave that has no
// ticket. See NamesAhead. None of them may be checked, or called unknown, until it is settled.
//
// A holder saves no names ahead while it doubts any, so they are all of one stretch.
#pragma once

#include <functional>

#include "fix/session_log.h"
#include "fix/stretch.h"
#include "fix_codec/codec.h"

namespace headroom::fix {

class DoubtedNames {
public:
    // One that came while names were doubted, and so is for those of their orders that it fits.
    struct MassCancel {
        AccountId account = any_account;
        InstrumentId instrument = any_instrument;
        std::string side;
        std::string labels;  // Packed.
    };

    explicit DoubtedNames(SessionLog& log) : log_(log) {}

    void replay(Kind kind, Bytes record);
    // After the last of those. The test is of an OrderID.
    void resume(const std::function<bool(std::uint64_t)>& has_ticket);
    // The last holder is known to have used no place from this one on, of the stretch with this id.
    void narrow(const OrderId& first_id, std::uint32_t end);
    // A session that has lost records can't tell an order's ticket from none.
    void give_up();
    void rewrite();

    [[nodiscard]] bool any() const { return count_ != 0; }
    // If so, its client has used each of them, and won't again.
    [[nodiscard]] bool are_narrowed() const { return is_narrowed_; }
    [[nodiscard]] const Stretch& stretch() const { return saved_.stretch; }
    [[nodiscard]] bool has(std::uint32_t index) const;
    [[nodiscard]] std::optional<Stretch::Place> find(std::string_view name) const;
    void settle(std::uint32_t index, bool was_approved);

    void note_mass_cancel(MassCancel cancel);
    [[nodiscard]] const std::vector<MassCancel>& mass_cancels() const {
        return saved_.mass_cancels;
    }

    // The client won't resend its messages from this one on, and is to be told what that means.
    void note_skip(Sequence first);
    // They are given once no name is doubted.
    std::vector<Sequence> take_skips();
    // An order with no ticket has turned up, and its client may yet skip its message.
    [[nodiscard]] bool has_recovered() const { return saved_.has_recovered; }
    void forget_recovered();

private:
    struct Saved {
        Stretch stretch;
        std::vector<std::uint8_t> is_open;  // From the stretch's `from` on.
        std::vector<Sequence> skips;
        bool has_recovered = false;
        std::vector<MassCancel> mass_cancels;
    };

    void close(std::uint32_t index);

    SessionLog& log_;
    Saved saved_;
    Stretch last_ahead_;  // While the journal is read.
    std::size_t count_ = 0;
    bool is_narrowed_ = false;
};

}  // namespace headroom::fix
