#include "ledger/limits/slack_loan.h"

#include <gtest/gtest.h>

#include "model/market.h"
#include "model/widths.h"

namespace headroom::ledger {
namespace {

using model::Losses;

// A leader's loans to four gateways of equal weight, each of which may be any way behind.
class Lender {
public:
    explicit Lender(std::uint64_t seed) : dice_(seed, 0, false) {}

    void lend() {
        const double size = std::exp(dice_.between(-3, 27));
        const bool is_fresh = dice_.chance(0.3);
        for (double& each : room) {
            each = is_fresh ? size * dice_.between(-0.2, 1) : each * dice_.between(0.8, 1.1);
        }
        level = std::max(model::least(room), 0.0);
        const double kept = dice_.chance(0.1) ? 1 : dice_.between(0.01, 0.2);
        if (loan.lend(room, level, kept, booked, lagging(), sent_.size()))
            sent_.push_back(loan.lent());
        booked = loan.to_book(booked, lagging() == 0);
    }

    void hear() {
        for (std::size_t gateway = 0; gateway < heard_.size(); ++gateway) {
            if (gateway == 0 && is_cut_off_) continue;
            heard_[gateway] += static_cast<std::size_t>(
                dice_.between(0, static_cast<double>(sent_.size() - heard_[gateway])));
        }
        if (dice_.chance(0.1)) is_cut_off_ = !is_cut_off_;
        if (!is_cut_off_ && lagging() > 0) heard_[0] = sent_.size() - 1;  // A new session.
        loan.confirm(*std::min_element(heard_.begin() + (is_cut_off_ ? 1 : 0), heard_.end()));
        booked = loan.to_book(booked, lagging() == 0);
    }

    [[nodiscard]] double lagging() const { return heard_[0] < loan.settled_version() ? 0.25 : 0; }
    // A gateway may hold the last loan that it has confirmed, or any later one.
    [[nodiscard]] double held_by(std::size_t gateway, std::size_t scenario) const {
        double most = 0;
        for (const Slack& each : std::span(sent_).subspan(heard_[gateway]))
            most = std::max(most, each[scenario]);
        return most;
    }

    SlackLoan loan{Slack{}};
    Slack booked;
    Losses room{};
    double level = 0;

private:
    model::Market dice_;
    std::vector<Slack> sent_{Slack{}};  // By version.
    std::array<std::size_t, 4> heard_{};
    bool is_cut_off_ = false;
};

TEST(SlackLoan, TheBooksAndTheSureCapacityCoverWhateverGatewaysMayHold) {
    for (std::uint64_t seed = 0; seed < 400; ++seed) {
        Lender lender(seed);
        for (int step = 0; step < 60; ++step) {
            (seed >> step % 7 & 1) != 0 || step % 5 == 0 ? lender.lend() : lender.hear();
            const auto capacities =
                lender.loan.capacities(lender.room, lender.booked, lender.lagging());
            const double rounding = 1e-6 + 1e-8 * lender.booked.step;
            for (std::size_t s = 0; s < scenarios_max; ++s) {
                double held = 0;
                for (std::size_t gateway = 0; gateway < 4; ++gateway) {
                    ASSERT_LE(lender.held_by(gateway, s), lender.booked[s] + rounding) << seed;
                    held += lender.held_by(gateway, s) / 4;
                }
                const double left =
                    lender.room[s] - held + rounding + 1e-15 * std::abs(lender.room[s]);
                ASSERT_LE(capacities.sure.all, left) << seed;
                ASSERT_LE(lender.loan.lent()[s] > 0 ? capacities.sure.where_lent : left, left)
                    << seed;
            }
        }
    }
}

TEST(SlackLoan, LendsWhatIsAboveTheLevelLessThePartKept) {
    model::on_each_width([] {
        Losses room;
        for (std::size_t s = 0; s < scenarios_max; ++s)
            room[s] = 500 + 10.0 * static_cast<double>(s);
        SlackLoan loan({});
        ASSERT_TRUE(loan.lend(room, 500, 0.1, {}, 0, 1));
        EXPECT_EQ(loan.lent()[12], 0);
        for (std::size_t s = 128; s < scenarios_max; ++s) {
            EXPECT_LE(loan.lent()[s], 0.9 * (room[s] - 500));
            EXPECT_GE(loan.lent()[s], 0.9 * (room[s] - 500) - loan.lent().step * 1.001);
        }
        EXPECT_EQ(loan.capacities(room, {}, 0).sure.all, 500);
    });
}

TEST(SlackLoan, ASmallerLoanFreesNothingUntilItIsConfirmed) {
    const Slack old{.step = 10, .steps = {100}};
    const Losses room{};
    SlackLoan loan(old);
    ASSERT_TRUE(loan.lend(room, 0, 0.1, old, 0, 5));
    EXPECT_EQ(loan.capacities(room, old, 0).now.all, 0);
    EXPECT_FALSE(loan.confirm(4));
    EXPECT_EQ(loan.capacities(room, old, 0).sure.all, -1000);
    EXPECT_TRUE(loan.confirm(5));
    EXPECT_EQ(loan.capacities(room, old, 0.25).sure.all, -250);
    EXPECT_EQ(loan.to_book(old, false), old);
    EXPECT_TRUE(loan.to_book(old, true).empty());
}

}  // namespace
}  // namespace headroom::ledger
