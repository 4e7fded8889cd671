// The least that a set of orders and fills can lose in each scenario, to a node whose prices are up
// to a lease term old. Only what is over its room by this count breaks a promise.
//
// Each order, and each instrument's netted fills, takes its most favourable price in each scenario.
// For the run test the run's own price will also do, and for an order those of its approval.
#pragma once

#include <memory>

#include "audit/story.h"

namespace headroom::audit {

// The extremes of one unit's values while its underlying stays in a range.
struct Extremes {
    Extremes() = default;
    Extremes(const Contract& contract, std::pair<Price, Price> range);

    [[nodiscard]] ByCell open_loss(const Lot& order, const Contract& contract) const;

    ByCell lowest{};
    ByCell highest{};
    ByCell least_fall{};  // Of the value less the shocked value.
    ByCell most_fall{};
};

// Times never go back.
class LenientUse {
public:
    enum class Test : std::uint8_t { run, truly };

    LenientUse(const Evidence& evidence, Test test) : evidence_(evidence), test_(test) {}

    // `order` names it, and an empty lot ends it.
    void hold(std::int64_t time_ns, std::uint32_t order, const Lot& lot, bool is_approval);
    void add_fill(std::int64_t time_ns, const Lot& fill);
    void set_run(const Run& run);

    // Valued at this instant, or if that was done less than `age_ns` ago, as it was then.
    [[nodiscard]] const ByScenario& losses(std::int64_t time_ns, std::int64_t age_ns);

    // The rest need losses() at the same instant.
    // Adds `times` (1 or -1) what the order now counts for.
    void add_order_to(ByScenario& losses, std::uint32_t order, InstrumentId instrument,
                      double times);
    // Adds a fill that is not netted. If it is not `binding`, only its gains count.
    void add_fill_to(ByScenario& losses, const Lot& fill, bool binding);
    // For each scenario, the most by which it can lose more than `other` does. Both then take the
    // same price, so this is far tighter than a difference of two separate extremes. The `unsure`
    // fills may or may not count.
    [[nodiscard]] ByScenario most_beyond(std::size_t other, std::span<const Lot> unsure);
    // The same for the fills alone, less those that are `left_out`, against all fills and orders.
    [[nodiscard]] ByScenario most_beyond_without(std::size_t other, std::span<const Lot> left_out);
    [[nodiscard]] bool has_stayed_past_threshold();

private:
    struct Order {
        Lot lot;
        std::int64_t approved_ns = 0;
        std::unique_ptr<ByCell> at_approval;
    };
    // One instrument.
    struct Line {
        InstrumentId instrument{};
        bool is_valued = false;
        std::pair<Price, Price> range;
        std::size_t hint = 0;
        Quantity net = 0;
        __int128 cost = 0;
        std::int64_t filled_ns = 0;  // When `net` last left zero.
        boost::unordered_flat_map<std::uint32_t, Order> orders;
        Extremes lately;
        Extremes at_run;
        ByCell order_losses{};
        ByCell spread{};  // What `losses_` has of the orders and the fills.
    };

    Line& line_of(std::int64_t time_ns, InstrumentId instrument);
    [[nodiscard]] std::pair<Price, Price> range_before(std::int64_t time_ns, const Line& line,
                                                       std::size_t& hint) const;
    [[nodiscard]] Price run_price(const Contract& contract) const;
    [[nodiscard]] ByCell loss_of(const Line& line, Order& order) const;
    [[nodiscard]] ByCell loss_of(const Line& line, Quantity net, __int128 cost) const;
    [[nodiscard]] std::vector<Values> samples_of(const Line& line) const;
    void count(Line& line, Order& order, double times) const;
    void value(Line& line, std::int64_t time_ns);
    void publish(Line& line);

    const Evidence& evidence_;
    Test test_;
    const Run* run_ = nullptr;
    boost::unordered_flat_map<std::uint32_t, Price> run_prices_;  // By underlying.
    std::map<InstrumentId, Line> lines_;
    ByScenario losses_{};
    std::int64_t valued_ns_ = -never;
    std::optional<bool> stayed_past_;  // As of that valuation.
};

}  // namespace headroom::audit
