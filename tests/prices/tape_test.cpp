#include "prices/tape.h"

#include <gtest/gtest.h>

namespace headroom::prices {
namespace {

Buffer encoded(const Tape& tape) {
    Changes changes;
    tape.changes_since(0, changes);
    return wire::encode(changes);
}

TEST(Tape, EveryKindOfTickIsCopiedExactlyOnEveryPage) {
    constexpr std::int64_t cent = CentTick::micros_per_cent;
    constexpr std::int64_t dearest = CentTick::cents_max * cent;
    constexpr std::uint32_t page = CentTick::page_size;
    const std::vector<std::uint32_t> indexes{0, page - 1, page, 3 * page + 1, 1, (1 << 20) + 5};
    const std::vector<std::int64_t> micros{cent, dearest, dearest + cent, cent + 1, 0, -cent, cent};
    Tape tape(1);
    Tape copy;
    for (std::size_t turn = 0; turn < micros.size(); ++turn) {
        for (std::size_t place = 0; place < indexes.size(); ++place) {
            tape.append({instrument_id(indexes[place], turn / 6), place == turn ? 1U : 0U,
                         Price{micros[(turn + place) % micros.size()]}});
        }
        const Buffer bytes = encoded(tape);
        copy.copy(tape.place(), ChangesView::of(bytes).value_or(ChangesView{}));
        EXPECT_EQ(wire::encode(copy.snapshot()), wire::encode(tape.snapshot())) << turn;
    }
}

TEST(Tape, APriceInCentsTakesFourBytes) {
    Tape tape(1);
    tape.append({InstrumentId{0}, 0, price_near(1)});
    const std::size_t before = encoded(tape).size();
    for (std::uint32_t id = 1; id <= 100; ++id) tape.append({InstrumentId{id}, 0, price_near(id)});
    EXPECT_EQ(encoded(tape).size() - before, 400);
}

}  // namespace
}  // namespace headroom::prices
