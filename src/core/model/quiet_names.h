// Guesses where a name would be that has stopped ticking, or never has, while its market moved.
//
// Its market is its sector, or all names while the sector is too small or is quiet itself. A market
// moves as the median of its names that tick does, so that no single name can charge orders in
// another. Names may make the same move at different times, so each keeps for a while how far it is
// ahead of its market. A sum of median steps would miss such a move.
#pragma once

#include <span>
#include <utility>
#include <vector>

#include "model/underlyings.h"

namespace headroom::model {

class QuietNames {
public:
    using Slot = Underlyings::Slot;

    // A price that has not changed for `age_max` is not fresh.
    explicit QuietNames(Duration age_max) : age_max_(age_max) {}

    void add(Slot slot, const Contract& contract);
    // The way to a price that has been stated, as at a split, is no move.
    void revise(Slot slot, const Contract& contract);
    // Before the first sweep: another node had guessed this at the price that the name still has.
    void inherit(Slot slot, float move) { inherited_.push_back({slot, move}); }
    // A node that starts sees each name's whole way from its stated price as one step, and can't
    // tell how much of its market's way came after its last tick. So the node before it says where
    // that market was then, as a new node measures it. No later move changes that.
    struct Anchor {
        float price = 0;  // The name's.
        float level = 0;
        bool is_needed = false;  // The name has stopped ticking, and a new node would be far off.
    };
    // By slot, as of the last sweep. It costs about as much as one.
    [[nodiscard]] std::vector<Anchor> anchors() const;
    // Before the first sweep, for a name that still has the price that it had then.
    void anchor(Slot slot, float level) { anchored_.emplace_back(slot, level); }
    // In scan ranges.
    static constexpr float anchor_error_max = 0.05;

    // True if the name had a guess, which is then void.
    bool on_price(Slot slot) {
        return std::exchange(states_[slot], State::ticked) == State::guessed;
    }

    struct Guess {
        Slot slot = 0;
        float move = 0;  // As a part of the last price. Zero takes an earlier guess back.
    };
    // The guesses that have changed.
    std::span<const Guess> on_tick(Instant now, std::span<const float> prices);
    // A few names, such as futures, have moved, and the rest have yet to tick. They may gap.
    [[nodiscard]] bool awaits_opening() const { return awaits_opening_; }

private:
    enum class State : std::uint8_t { still, ticked, guessed };  // Since the last sweep.

    // Levels and moves are logarithms, in scan ranges.
    struct Vote {
        float level = 0;  // Where its own moves have taken it.
        float ahead = 0;  // Of its market, when that last moved with it.
        bool is_new = false;
    };
    // What a name has done since the last sweep, whose samples alone can't tell whether it stopped
    // before its market moved. Times are in milliseconds after that sweep, and zero is never.
    struct Trace {
        float price = 0;
        float moved_to = 0;  // By its last move that is not ignored.
        std::uint16_t ticked_ms = 0;
        std::uint16_t moved_ms = 0;
        std::uint16_t changes = 0;
        std::uint16_t ignored = 0;  // As a part of the price, in 65,536ths.
    };
    struct Name {
        std::uint32_t sector = 0;
        float stated = 0;
        float scan_range = 1;
        float price = 0;
        float followed = 0;  // The level of its market that its price has taken in.
        Vote in_sector;
        Vote in_market;
        float step = 0;  // In the sweep in which it last changed.
        float guess = 0;
        Instant changed_at;
        bool has_ticked = false;
        bool has_ticked_again = false;  // The first may be an old price, which a new node is sent.
        bool has_seen_move = false;     // Its market's, in the sweep in which it last changed.
        bool awaits_stated = false;
        bool is_superseded = false;  // Its price is from before the stated one.

        void move_to(float to);
    };

    struct Group {
        float level = 0;
        std::vector<Vote*> votes;  // The new ones. These five are filled by a sweep.
        std::vector<float> steps;  // Of the names that have changed since the sweep before,
        std::vector<float> moved_times_ms;  // as in their Traces.
        std::size_t opened = 0;
        std::size_t fresh = 0;
        float step = 0;      // Of the level, since the sweep before.
        float moved = 0;     // As much of that as most of those names have made.
        float moved_ms = 0;  // When half of them had made it.
        Instant counted_at;

        void note(const Name& name, const Trace& trace, Vote& vote, bool has_changed,
                  bool is_fresh);
        [[nodiscard]] bool was_seen_by(const Name& name, const Trace& trace) const;
        void count_votes(Instant now);
        void end_sweep();
    };

    void glance(Instant now, std::span<const float> prices);
    void credit_ticks(Instant now, Instant swept_before);
    void take_inherited(Instant now);
    void follow_markets(Instant now, std::span<const float> prices);

    const Duration age_max_;
    std::vector<State> states_;
    std::vector<Name> names_;
    std::vector<Trace> traces_;
    std::vector<std::uint32_t> sector_ids_;
    std::vector<Group> sectors_;
    Group market_;
    Instant swept_at_;
    Instant due_;
    Instant glance_due_;
    bool awaits_opening_ = false;
    std::vector<Guess> changed_;
    std::vector<Guess> inherited_;
    std::vector<std::pair<Slot, float>> anchored_;
};

}  // namespace headroom::model
