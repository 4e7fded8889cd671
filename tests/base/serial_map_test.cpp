#include "base/serial_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/slab.h"

namespace headroom {
namespace {

TEST(SerialMap, AgreesWithAnOrderedMapWhileItsWindowGrows) {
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

TEST(SerialMap, TakesSerialsThatJumpOrGoBack) {
    SerialMap map;
    const std::vector<std::uint64_t> serials{5, 3000, 1ULL << 40, 7, UINT64_MAX, 0, UINT64_MAX - 1};
    for (SerialMap::Place place = 0; place < serials.size(); ++place) {
        map.add(serials[place], place);
    }
    EXPECT_EQ(map.sorted().size(), serials.size());
    EXPECT_TRUE(std::ranges::is_sorted(map.sorted()));
    for (SerialMap::Place place = 0; place < serials.size(); ++place) {
        EXPECT_EQ(map.find(serials[place]), place);
        map.erase(serials[place]);
        EXPECT_EQ(map.find(serials[place]), SerialMap::none);
    }
}

TEST(SerialMap, KeepsTheFewThatOutliveAllOthers) {
    SerialMap map;
    constexpr SerialMap::Place count = 200'000;
    for (SerialMap::Place serial = 0; serial < count; ++serial) {
        map.add(serial, serial);
        if (serial % 100 != 0) map.erase(serial);
    }
    for (SerialMap::Place serial = 0; serial < count; ++serial) {
        ASSERT_EQ(map.find(serial), serial % 100 == 0 ? serial : SerialMap::none);
    }
}

}  // namespace
}  // namespace headroom
