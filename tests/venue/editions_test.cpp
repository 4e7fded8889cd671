#include "protocol/editions.h"

#include "venue/exchange_fixture.h"

namespace headroom::venue {
namespace {

using Editions = ExchangeTest;

TEST_F(Editions, RevisedContractsAreSavedAndAnOlderAnswerChangesNothing) {
    const auto revise = [&](std::uint32_t edition, double strike) {
        Contract call = reference_.contract(InstrumentId{1});
        call.strike = strike;
        tell(ledger,
             EditionAnswer{{}, {edition, reference_.extent()}, {{InstrumentId{1}, edition, call}}});
    };
    const Buffer founding = exchange_->save(now_);
    revise(2, 45);
    const Buffer saved = exchange_->save(now_);
    EXPECT_NE(saved, founding);
    exchange_ = make_exchange(*this, settings_, reference_);
    ASSERT_TRUE(exchange_->restore(now_, saved));
    revise(1, 60);
    EXPECT_EQ(exchange_->save(now_), saved);
}

}  // namespace
}  // namespace headroom::venue
