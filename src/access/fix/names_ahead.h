// Saves a client's next ClOrdIDs before it uses them, so that their orders need wait for no save.
//
// An exchange knows an order only by its id. So no order may leave before its session has saved
// which ClOrdID goes with that. But most clients count theirs up, and then one record can say it of
// thousands. A successor doubts those names, until the records have spoken of each: see
// DoubtedNames. spec/names_ahead.pml has the rules.
#pragma once

#include "fix/session_log.h"
#include "fix/stretch.h"

namespace headroom::fix {

class NamesAhead {
public:
    // A successor may have to refuse so many names, so a stretch is only as long as the flow needs.
    static constexpr std::uint32_t length_min = 64;
    static constexpr std::uint32_t length_max = 4096;

    // The last two are the store's. Each stretch has its OrderIDs set aside.
    NamesAhead(SessionLog& log, std::uint64_t& last_number, const std::int64_t& clock_ns)
        : log_(log), last_number_(last_number), clock_ns_(clock_ns) {}

    // For a new order, whose ticket must be appended before the next flush. It is given only once.
    std::optional<Stretch::Place> take(std::string_view name);
    [[nodiscard]] bool is_saved(const Stretch::Place& place);
    // For an order or amend that has no saved place.
    [[nodiscard]] std::uint64_t free_sequence_after(std::uint64_t sequence) const;
    // After each new order's check, with the last id that has been given.
    void look_ahead(std::string_view name, const OrderId& last);
    // No more orders leave under its names.
    void end();

    [[nodiscard]] const Stretch& stretch() const { return stretch_; }
    void rewrite();

private:
    void begin(const CountedName& last_name, const OrderId& last);
    void renew();
    [[nodiscard]] bool awaits_save() const { return log_.saved() < needs_; }

    SessionLog& log_;
    std::uint64_t& last_number_;
    const std::int64_t& clock_ns_;
    Stretch stretch_;  // Its `from` is the next that may be taken.
    std::uint32_t saved_end_ = 0;
    SessionLog::Position needs_ = 0;  // For all of it to be saved.
    std::uint32_t length_ = length_min;
    std::int64_t renewed_ns_ = 0;
    std::uint64_t sequences_set_aside_ = 0;  // Up to here, by any stretch.
    bool has_taken_last_ = false;
    // Of the last order, if that was outside the stretch.
    std::string missed_stem_;
    std::optional<std::uint64_t> missed_count_;
    Buffer record_;
};

}  // namespace headroom::fix
