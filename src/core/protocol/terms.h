// On what conditions an account's budgets may be spent, and what a gateway needs to work out by
// itself what a move in prices has cost the account.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/units.h"
#include "protocol/lane.h"

namespace headroom {

// An amount in one byte, four steps to each doubling: zero, or 1/64 to about 2^57.
class Coarse {
public:
    constexpr Coarse() = default;
    static constexpr Coarse below(double amount) {
        if (!(amount >= Coarse(1).value())) return {};
        const auto steps = (std::bit_cast<std::uint64_t>(amount) >> shift) - offset;
        return Coarse(static_cast<std::uint8_t>(std::min<std::uint64_t>(steps, UINT8_MAX)));
    }
    static constexpr Coarse above(double amount) {
        const Coarse floor = below(amount);
        return floor.value() >= amount || floor.steps_ == UINT8_MAX ? floor
                                                                    : Coarse(floor.steps_ + 1);
    }
    [[nodiscard]] constexpr double value() const {
        return steps_ == 0 ? 0 : std::bit_cast<double>((steps_ + offset) << shift);
    }
    friend constexpr auto operator<=>(Coarse, Coarse) = default;

private:
    // The steps are a double's exponent and the first two bits after its point.
    static constexpr int shift = 50;
    static constexpr std::uint64_t offset = (std::bit_cast<std::uint64_t>(1.0 / 64) >> shift) - 1;

    explicit constexpr Coarse(std::uint8_t steps) : steps_(steps) {}

    std::uint8_t steps_ = 0;
};

// They are the same for all gateways. The amounts hold at every look that their lane's word has.
struct alignas(8) Terms {
    Coarse allowance;  // Prices may cost the account this much, and every budget still holds.
    Coarse gross;      // The most that a stretch of one in every price can cost its holdings,
    Coarse vega;       // in every volatility,
    Coarse unlisted;   // and, in each way, all else that it has or may get: orders and later fills.
    Reason stop = Reason::recalled;  // Unless it is none, no order may use a budget's money alone.
    std::uint8_t reduces = 0;  // In spite of a stop, one that loses only where slack is lent may.
    std::uint8_t full_in = 0;  // For a stop that blocks: a scenario with no room at all.
    Lane lane = Lane::common;

    [[nodiscard]] constexpr bool lets_trade() const { return stop == Reason::none || reduces != 0; }
    friend constexpr bool operator==(const Terms&, const Terms&) = default;
};
static_assert(sizeof(Terms) == 8);

// Allows only what both do. If `terms` has a stop, its reason stands.
constexpr Terms stricter_of(Terms terms, Terms bound) {
    terms.allowance = std::min(terms.allowance, bound.allowance);
    terms.gross = std::max(terms.gross, bound.gross);
    terms.vega = std::max(terms.vega, bound.vega);
    terms.unlisted = std::max(terms.unlisted, bound.unlisted);
    terms.lane = std::min(terms.lane, bound.lane);
    if (bound.stop == Reason::none) return terms;
    terms.reduces = bound.reduces != 0 && (terms.stop == Reason::none || terms.reduces != 0);
    if (terms.stop == Reason::none) terms.stop = bound.stop;
    return terms;
}

struct AccountTerms {
    AccountId account{};
    std::uint32_t padding = 0;
    Terms terms;
};

// The most that an account loses, in any scenario, for each unit that an underlying falls or rises.
// A gain is negative.
struct Sensitivity {
    std::uint32_t slot = 0;  // As in model::Underlyings.
    float fall = 0;
    float rise = 0;

    [[nodiscard]] bool is_empty() const { return fall == 0 && rise == 0; }
    friend auto operator<=>(const Sensitivity&, const Sensitivity&) = default;
};

// It may be only a change to the last one sent. Its rows then replace those of their slots among
// the ones that are not of the run, and an empty row ends one. Each of its options has come or
// gone.
struct Sheet {
    AccountId account{};
    std::uint32_t of_run = 0;       // So many rows, the first, are for the holdings of its run.
    std::vector<Sensitivity> rows;  // The others ascend by slot.
    std::vector<std::uint32_t> options;  // Their indexes, ascending, or `any_option` for too many.

    [[nodiscard]] bool is_change() const { return of_run == change; }

    static constexpr std::uint32_t change = UINT32_MAX;
    static constexpr std::uint32_t any_option = UINT32_MAX;
    static constexpr std::size_t options_max = 192;
};

}  // namespace headroom
