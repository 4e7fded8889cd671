#include "model/inquiry.h"

#include <gmock/gmock.h>

#include "model/own.h"

namespace headroom::model {
namespace {

using testing::ElementsAre;

// Stocks at 100 with a scan range of a tenth, in a model that takes them all for one.
class Inquiring : public testing::Test {
protected:
    // Gives the instruments whose closings pass.
    std::vector<std::uint32_t> ask(const std::vector<Quantity>& held,
                                   const std::vector<Quantity>& traded) {
        Portfolio portfolio;
        std::vector<Position> closings;
        for (std::uint32_t each = 0; each < held.size(); ++each) {
            const InstrumentId id{each};
            portfolio.holdings.push_back(
                {id, 0, held[each], price_near(100), {.underlying = id, .scan_range = 0.1}});
            if (each < traded.size()) closings.push_back({id, 0, traded[each]});
        }
        Inquiry inquiry(portfolio, closings);
        std::optional<Result<Outcome>> end;
        for (questions = 0; !end; ++questions) end = inquiry.take(answer(inquiry.question()));
        EXPECT_EQ(end->value().limit, run(portfolio).limit);
        const std::vector<Group> groups = groups_of(end->value()).value();
        std::vector<std::uint32_t> passed(groups.size());
        std::ranges::transform(groups, passed.begin(),
                               [](const Group& each) { return raw(each.members.at(0)); });
        return passed;
    }

    std::size_t questions = 0;
    std::size_t answers_max = SIZE_MAX;

private:
    static Outcome run(const Portfolio& portfolio) {
        const double limit = to_double(equity_of(portfolio).value_or(Money{})) -
                             std::ranges::max(losses_by_cell(portfolio));
        return outcome_from({limit}, portfolio, Source::limit).value();
    }
    [[nodiscard]] Result<Outcome> answer(const Portfolio& portfolio) const {
        if (questions >= answers_max) return failure("it exited");
        return run(portfolio);
    }
};

TEST_F(Inquiring, AnUnhedgedPortfolioTakesOneMoreQuestionHoweverManyOrdersCloseIt) {
    EXPECT_EQ(ask(std::vector<Quantity>(100, 7), std::vector<Quantity>(100, -7)).size(), 100U);
    EXPECT_EQ(questions, 2U);
}

TEST_F(Inquiring, OfTwoOrdersThatPassOnlyApartTheFirstDoes) {
    EXPECT_THAT(ask({100, 100, -150}, {-100, -100}), ElementsAre(0));
}

TEST_F(Inquiring, AnOrderMayNotRestOnAnothersFill) {
    EXPECT_THAT(ask({200, -150}, {-100, 100}), ElementsAre(0));
    EXPECT_THAT(ask({200, -150}, {-200, 150}), ElementsAre());
}

TEST_F(Inquiring, OneBadOrderCostsTheOpenOnesNothing) {
    std::vector<Quantity> held(60, 7);
    std::vector<Quantity> traded(60, -1);
    held.push_back(-100);
    traded.push_back(100);
    EXPECT_EQ(ask(held, traded).size(), 60U);
}

TEST_F(Inquiring, ALaterQuestionThatFailsLeavesTheRunWhole) {
    answers_max = 1;
    EXPECT_THAT(ask({100, 100}, {-100, -100}), ElementsAre());
    EXPECT_EQ(questions, 2U);
}

}  // namespace
}  // namespace headroom::model
