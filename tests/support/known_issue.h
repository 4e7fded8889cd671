// Tests of bugs that are still open. The README lists each under "Known issues".
#pragma once

#include <gtest/gtest.h>

#include <string_view>
#include <type_traits>

namespace headroom::support {

template <class Value>
struct Values {
    Value right;
    Value wrong;  // What the bug gives today.
};

// Reports the test as skipped if `found` is the bug's wrong value, and fails it on any other. The
// right value fails too, so that a bug's end is noticed and its test begins to guard the fix.
template <class Value>
void known_issue(std::string_view name, const Value& found,
                 const Values<std::type_identity_t<Value>>& values) {
    ASSERT_NE(found, values.right) << name << " is fixed: assert that, and take it off the list.";
    ASSERT_EQ(found, values.wrong) << name << " has changed.";
    GTEST_SKIP() << "Known issue " << name << ": " << testing::PrintToString(found) << ", and not "
                 << testing::PrintToString(values.right);
}

}  // namespace headroom::support
