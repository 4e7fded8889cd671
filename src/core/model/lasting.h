// Which prices and volatilities may be bad prints: those far from the last that had lasted.
//
// Until a node has seen a figure last, it has two to go by, and either may be wrong: the contract's
// own, and the first that it saw. A shard's leader also has the word of the one before.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "model/underlyings.h"

namespace headroom::model {

// In scan ranges, or in the scenarios' shocks of a volatility.
inline constexpr double doubted_beyond = 2;
inline constexpr double stays_within = 1;

// An underlying's price, or an option's volatility.
inline double figure_of(const Contract& contract, Price tick) {
    return contract.is_option() ? volatility_of(contract, tick) : to_double(tick);
}

// Of two figures that a jump may have left, the one that credits it least.
inline double further_from(double jump, double one, double other) {
    return std::abs(one - jump) > std::abs(other - jump) ? one : other;
}

// How far the widest scenarios take a figure: this part of it, or of the floor if that is larger.
struct Scale {
    double part = 0;
    double floor = 0;

    [[nodiscard]] static Scale of(const Contract& contract);
};

struct Band {
    float centre = 0;
    float reach = 0;

    // So many times as far as the widest scenarios go.
    [[nodiscard]] static Band around(Scale scale, double centre, double ranges);
    [[nodiscard]] static Band around(const Contract& contract, double centre, double ranges) {
        return around(Scale::of(contract), centre, ranges);
    }
    [[nodiscard]] bool has(double value) const { return std::abs(value - centre) <= reach; }
    // For a band of `doubted_beyond`: the whole scan ranges from its centre, up to two either way.
    [[nodiscard]] int leaning(double value) const {
        const double move = value - centre;
        const int ranges = int{std::abs(move) > reach / doubted_beyond} + int{!has(value)};
        return move < 0 ? -ranges : ranges;
    }
};

// Of the underlyings that have ticked, how many lean either way.
struct Breadth {
    int ticked = 0;
    int fallen = 0;
    int risen = 0;

    // Most have gone far the way of this move, as in a crash. It is then no lone print.
    [[nodiscard]] bool has_gone(double move) const {
        constexpr int names_min = 3;
        const int names = move < 0 ? fallen : risen;
        return names >= names_min && 2 * names >= ticked;
    }
};

// `ticks` are by index.
class LastingFigures {
public:
    // They are the same once a figure has lasted.
    struct Belief {
        Band stated;
        Band seen;

        [[nodiscard]] bool doubts(double figure) const {
            return !stated.has(figure) || !seen.has(figure);
        }
    };

    void add(InstrumentId id, const Contract& contract);
    // If an operator has stated a new figure, as at a split, the tick from before never lasts.
    void revise(InstrumentId id, const Contract& contract, Price tick);
    // Looks at the next few instruments, and gives their indexes. A stale figure doesn't last.
    std::span<const std::uint32_t> age(Instant now, Duration wait, const Reference& reference,
                                       std::span<const Price> ticks, bool are_fresh);
    void see(std::uint32_t index, double figure);
    // In place of the first that this node sees.
    void inherit(std::uint32_t index, const Contract& contract, double figure);
    // After inherit().
    void inherit_interim(std::uint32_t index, double figure);
    void confirm(std::uint32_t index, const Contract& contract, Price tick);

    [[nodiscard]] std::size_t size() const { return beliefs_.size(); }
    [[nodiscard]] const Belief& operator[](std::uint32_t index) const { return beliefs_[index]; }
    // The last that was in no doubt. A jump must not undo a real move that has yet to last.
    [[nodiscard]] float latest(std::uint32_t index) const { return latest_[index]; }
    [[nodiscard]] double before(std::uint32_t index, double jump) const {
        return further_from(jump, latest_[index], beliefs_[index].seen.centre);
    }
    // One that was in doubt itself when the figure jumped again, and that it has not come back to.
    // The first jump may have been real, and only the second a bad print.
    [[nodiscard]] std::optional<float> interim(std::uint32_t index) const {
        return trails_[index].interim;
    }
    // What would be that if the figure jumped now.
    [[nodiscard]] std::optional<float> next_interim(std::uint32_t index) const {
        return trails_[index].interim ? trails_[index].interim : trails_[index].last;
    }
    [[nodiscard]] bool has_seen(std::uint32_t index) const {
        return stays_[index].stage != Stage::unseen;
    }
    [[nodiscard]] bool has_lasted(std::uint32_t index) const {
        return stays_[index].stage == Stage::lasted;
    }

private:
    enum class Stage : std::uint8_t { unseen, seen, restated, lasted };
    // Where a figure has been of late.
    struct Stay {
        Band band;
        Instant since = Instant::max();
        float stated = 0;
        Stage stage = Stage::unseen;
    };

    // Where a figure has been since it came into doubt.
    struct Trail {
        Scale scale;
        std::optional<float> last;
        std::optional<float> interim;
    };

    std::vector<Belief> beliefs_;  // These four are by index.
    std::vector<Trail> trails_;
    std::vector<float> latest_;
    std::vector<Stay> stays_;
    std::vector<std::uint32_t> aged_;
    std::size_t next_ = 0;
    Instant age_at_;
};

}  // namespace headroom::model
