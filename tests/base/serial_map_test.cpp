#include "base/serial_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/slab.h"

namespace headroom {
namespace {

TEST(SerialMap, AgreesWithAnOrderedMapWhileItsWindowGrowsAndWraps) {
    SerialMap map;
    Slab<std::uint64_t> slab;
    std::map<std::uint64_t, SerialMap::Place> model;
    std::mt19937_64 random(1);
    for (std::uint64_t serial = 1; serial < 3'000'000; serial += 1 + random() % 9) {
        map.add(serial, model[serial] = slab.add(serial));
        const auto victim = model.lower_bound(serial - random() % serial / (1 + random() % 50));
        if (random() % 2 == 0) continue;
        ASSERT_EQ(slab[map.find(victim->first)], victim->first);
        map.erase(victim->first);
        ASSERT_EQ(map.find(victim->first), SerialMap::none);
        slab.remove(victim->second);
        model.erase(victim);
    }
    EXPECT_EQ(map.sorted(), (decltype(map.sorted())(model.begin(), model.end())));
    EXPECT_EQ(slab.size(), model.size());
}

}  // namespace
}  // namespace headroom
