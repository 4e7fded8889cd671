// The least that a set of orders and fills can lose in each scenario, to a node whose prices are up
// to blind_ns_max old. Only what is over its room by this count breaks a promise.
//
// Each order, and each instrument's netted fills, takes its most favourable price in each scenario.
// A fill takes none from before it traded, though it may still count as the order that it was.
// In the true test, what was held on one underlying all that while takes one price.
#pragma once

#include <memory>

#include "audit/hedges.h"
#include "audit/story.h"

namespace headroom::audit {

// The extremes of one unit's values while its quotes stay in a range.
struct Extremes {
    Extremes() = default;
    Extremes(const Contract& contract, const Box& range);

    [[nodiscard]] ByCell open_loss(const Lot& order, const Contract& contract) const;

    ByCell lowest{};
    ByCell highest{};
    ByCell least_fall{};  // Of the value less the shocked value.
    ByCell most_fall{};
};

// Times never go back.
class LenientUse {
public:
    enum class Test : std::uint8_t {
        // An order may keep the prices of its approval until it is past the threshold.
        run,
        // The same however far prices have gone, and fills may keep the price of the latest. What
        // fails this too was not made unsound by a move.
        unmoved,
        truly,
    };

    LenientUse(const Evidence& evidence, Test test) : evidence_(evidence), test_(test) {}

    // `order` names it, and an empty lot ends it.
    void hold(std::int64_t time_ns, std::uint32_t order, const Lot& lot, bool is_approval);
    void add_fill(std::int64_t time_ns, const Lot& fill);
    // A fill that trades at this instant.
    void add_trade(std::int64_t time_ns, const Lot& fill);
    void set_run(const Run& run);

    // Values all at the prices of the last `span_ns`. That holds for what is left of blind_ns_max,
    // unless it took in a stray print.
    void value_all(std::int64_t time_ns, std::int64_t span_ns);
    [[nodiscard]] bool holds_at(std::int64_t time_ns) const { return time_ns <= holds_until_ns_; }
    [[nodiscard]] bool is_exact_since(std::int64_t time_ns) const {
        return span_ns_ == blind_ns_max && valued_ns_ >= time_ns;
    }
    [[nodiscard]] bool is_past_threshold_at(std::int64_t time_ns) const;

    // The rest need a valuation that holds.
    [[nodiscard]] const ByScenario& losses() {
        if (are_spreads_stale_) value_spreads();
        hedges_.update(losses_);
        return losses_;
    }
    // Adds `times` (1 or -1) what the order now counts for.
    void add_order_to(ByScenario& losses, std::uint32_t order, InstrumentId instrument,
                      double times);
    // Adds a fill that is not netted. If it is not `binding`, only its gains count.
    void add_fill_to(ByScenario& losses, const Lot& fill, bool binding);
    // The same for the gains of one that traded only at this instant.
    void add_gains_to(ByScenario& losses, std::int64_t traded_ns, const Lot& fill);
    // For each scenario, the most by which it can lose more than `other` does. Both then take the
    // same price, so this is far tighter than a difference of two separate extremes. The `unsure`
    // fills may or may not count.
    [[nodiscard]] ByScenario most_beyond(std::size_t other, std::span<const Lot> unsure);
    // The same for the fills alone, less those that are `left_out`, against all fills and orders.
    [[nodiscard]] ByScenario most_beyond_without(std::size_t other, std::span<const Lot> left_out);
    [[nodiscard]] bool has_stayed_past_threshold();
    // The most that moves within the threshold can cost that run's holdings and the open orders.
    [[nodiscard]] double within_threshold(const Run& run) const;

private:
    struct AtApproval {
        Box range;
        ByCell losses{};
    };
    struct Order {
        Lot lot;
        std::int64_t approved_ns = 0;
        std::unique_ptr<AtApproval> at_approval;
    };
    // A fill that is too new for all of the prices.
    struct Trade {
        std::int64_t time_ns = 0;
        Lot lot;
        ByCell worth{};  // Of one unit.
    };
    // One instrument.
    struct Line {
        InstrumentId instrument{};
        bool is_valued = false;
        bool is_held = false;  // By the run, even if fills have closed it since.
        Box range;
        std::size_t hint = 0;
        Quantity net = 0;
        __int128 cost = 0;
        std::int64_t filled_ns = 0;  // When `net` last left zero.
        boost::unordered_flat_map<std::uint32_t, Order> orders;
        Extremes lately;
        std::vector<Trade> trades;
        std::optional<Values> when_traded;  // Only for the unmoved test.
        ByCell order_losses{};
        ByCell spread{};  // What `losses_` has of the orders and the fills.
    };

    struct OpenSpread {
        Lot last;
        std::int64_t approved_ns = 0;
        std::vector<Box> approved_in;  // By leg, once it has been valued.
        ByScenario at_approval{};
        ByScenario least{};  // As `losses_` has it.
        ByScenario most{};
        bool is_valued = false;
    };

    // These three are in lenient_use_spreads.cpp.
    void hold_spread(std::int64_t time_ns, std::uint32_t order, const Lot& last);
    void value_spreads();
    void value(OpenSpread& spread);

    Line& line_of(std::int64_t time_ns, InstrumentId instrument);
    [[nodiscard]] std::pair<Price, Price> range_of(const Track& track, std::int64_t from_ns,
                                                   std::int64_t to_ns, std::size_t& hint) const;
    [[nodiscard]] Box range_of(const Line& line, std::int64_t from_ns, std::int64_t to_ns,
                               std::size_t& hint) const;
    [[nodiscard]] bool is_past(const Line& line, const Box& range) const;
    [[nodiscard]] ByCell worth_of(const Line& line, const Trade& trade, std::int64_t time_ns) const;
    struct Fills {
        ByCell losses;
        Quantity older = 0;  // The lots that have been held for all of the line's range.
    };
    [[nodiscard]] Fills fills_of(const Line& line) const;
    [[nodiscard]] ByCell loss_of(const Line& line, Order& order) const;
    [[nodiscard]] ByCell loss_of(const Line& line, Quantity net, __int128 cost) const;
    [[nodiscard]] std::vector<Values> samples_of(const Line& line) const;
    void count(Line& line, Order& order, double times) const;
    void value(Line& line, std::int64_t time_ns);
    void publish(Line& line);

    const Evidence& evidence_;
    Test test_;
    const Run* run_ = nullptr;
    boost::unordered_flat_map<std::uint32_t, Price> run_prices_;       // By underlying,
    boost::unordered_flat_map<InstrumentId, Price> run_volatilities_;  // and by option.
    std::map<InstrumentId, Line> lines_;
    std::map<std::uint32_t, OpenSpread> spreads_;  // By order.
    bool are_spreads_stale_ = false;
    Hedges hedges_{evidence_};
    ByScenario losses_{};
    std::int64_t valued_ns_ = -never;
    std::int64_t holds_until_ns_ = -never;
    std::int64_t span_ns_ = blind_ns_max;
    std::optional<bool> stayed_past_;  // As of that valuation.
};

}  // namespace headroom::audit
