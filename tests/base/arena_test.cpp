#include "base/arena.h"

#include <gtest/gtest.h>

#include <utility>

namespace headroom {
namespace {

TEST(Arena, GoesOnBeyondItsFirstMemoryAndMovesNothing) {
    struct alignas(64) Line {
        int number = -1;
    };
    Arena arena(1000);
    std::vector<Line*> lines;
    for (int number = 0; number < 1000; ++number) {
        Line* line = lines.emplace_back(arena.make<Line>());
        ASSERT_EQ(reinterpret_cast<std::uintptr_t>(line) % alignof(Line), 0U);
        ASSERT_EQ(std::exchange(line->number, number), -1);
    }
    for (int number = 0; number < 1000; ++number) EXPECT_EQ(lines[number]->number, number);
}

}  // namespace
}  // namespace headroom
