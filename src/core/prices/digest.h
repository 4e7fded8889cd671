// What the feed works out about the whole market, so that no subscriber has to look at every name.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "protocol/feed_place.h"

namespace headroom::prices {

// The most that any one name has moved, from any figure that it has had since an anchor to any
// later one. A spike that has come back still counts, even if no subscriber saw it.
struct Swing {
    float fall = 0;  // These two are stretches. See model/stretch.h.
    float rise = 0;
    float strides_down = 0;  // These two are in opening strides.
    float strides_up = 0;
    float volatility = 0;  // As in model::volatility_change().

    static constexpr Swing unknown() {
        return {HUGE_VALF, HUGE_VALF, HUGE_VALF, HUGE_VALF, HUGE_VALF};
    }
    [[nodiscard]] float strides() const { return std::max(strides_down, strides_up); }
    [[nodiscard]] bool is_still() const { return strides() == 0 && volatility == 0; }
};

// Which contracts a feed measures by.
struct Stamp {
    std::uint32_t edition = 0;
    std::uint32_t listings = 0;  // As in an Extent. Zero until it has been taught any.

    friend constexpr auto operator<=>(Stamp, Stamp) = default;
};

// Any place can be an anchor. It is given the swing since the feed's last mark at or before it.
struct Swings {
    static constexpr std::size_t marks_max = 24;

    struct Mark {
        float behind = -1;                      // No more than its distance from `until`.
        std::array<std::uint16_t, 5> halves{};  // The upper ones of a Swing's floats.
        std::uint16_t padding = 0;

        static Mark of(float behind, Swing swing) {
            const auto half = [](float value) {
                return static_cast<std::uint16_t>((std::bit_cast<std::uint32_t>(value) + 0xffff) >>
                                                  16);
            };
            return {behind,
                    {half(swing.fall), half(swing.rise), half(swing.strides_down),
                     half(swing.strides_up), half(swing.volatility)}};
        }
        [[nodiscard]] Swing swing() const {
            const auto whole = [this](int part) {
                return std::bit_cast<float>(std::uint32_t{halves[part]} << 16);
            };
            return {whole(0), whole(1), whole(2), whole(3), whole(4)};
        }
    };

    FeedPlace until;
    Stamp stamp;
    std::array<Mark, marks_max> marks{};  // The newest first.

    [[nodiscard]] Swing since(FeedPlace anchor, std::uint32_t edition) const {
        if (until == FeedPlace{}) return Swing::unknown();
        if (anchor.covers(until)) return {};
        if (!until.follows(anchor) || edition != stamp.edition) return Swing::unknown();
        const auto distance = static_cast<double>(until.sequence - anchor.sequence);
        for (const Mark& mark : marks) {
            if (mark.behind >= distance) return mark.swing();
        }
        return Swing::unknown();
    }
};

struct Mood {
    // A few names, such as futures, have moved, and the rest have yet to tick. They may gap.
    std::uint32_t awaits_opening = 0;
    std::uint32_t is_sliding = 0;  // The market as a whole has lately moved fast.

    friend constexpr bool operator==(Mood, Mood) = default;
};

struct Digest {
    Mood mood;
    Swings swings;
};

// How far a quiet name may have gone with its market, as a part of its last price. It stands until
// the next guess, or until that price changes. See model/quiet_names.h.
struct Guess {
    InstrumentId underlying{};
    float move = 0;
};

}  // namespace headroom::prices
