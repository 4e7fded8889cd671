#include "prices/latest.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace headroom::prices {
namespace {

// Each item is the number of its put, and three puts share a sequence.
TEST(Latest, GivesEachNamesLastItemOnceFromAnyPlace) {
    constexpr std::uint64_t puts = 2 * Latest<int>::recent_max + 1;
    std::mt19937 dice(puts);
    Latest<std::uint64_t> latest;
    std::vector<std::uint64_t> last(1 << 17);
    for (std::uint64_t put = 3; put <= puts; ++put) {
        const std::uint32_t index = dice() % (put % 4 == 0 ? 5 : last.size());
        latest.put(index, last[index] = put, put / 3);
    }
    constexpr std::uint64_t edge = (puts - Latest<int>::recent_max) / 3;
    for (const std::uint64_t since :
         {std::uint64_t{0}, edge - 2, edge - 1, edge, edge + 1, puts / 3 - 9, puts / 3}) {
        std::multiset<std::uint64_t> expected, found;
        for (const std::uint64_t put : last) {
            if (put / 3 > since) expected.insert(put);
        }
        latest.for_each_since(since, [&](std::uint64_t put) { found.insert(put); });
        EXPECT_TRUE(found == expected) << since;
    }
}

}  // namespace
}  // namespace headroom::prices
