// A venue hears who has asked for a cancel, however that comes.
#include "broker/matrices_fixture.h"
#include "protocol/labels.h"

namespace headroom::broker {
namespace {

class Canceller : public Matrices {
protected:
    void expect_named_in(const OrderRequest& cancel) {
        const Incarnation other = make_incarnation(venue::gateway.index + 1, 1, 1);
        tell(venue::gateway,
             LabelledBatch{{other, 0, 0, {cancel}}, {{0, pack(Labels{.trader = "ANN"})}}});
        EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
        EXPECT_EQ(last_labels_.trader, "ANN");
    }
};

TEST_F(Canceller, IsNamedInAMassCancel) {
    expect_named_in({.serial = 2, .instrument = any_instrument, .kind = RequestKind::mass_cancel});
}

TEST_F(Canceller, IsNamedInACancelThroughAnotherGateway) {
    expect_named_in(
        {.serial = 1, .replaces = raw(venue::login), .kind = RequestKind::foreign_cancel});
}

}  // namespace
}  // namespace headroom::broker
