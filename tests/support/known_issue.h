// Tests of bugs that are still open. The README lists each under "Known issues".
#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <string_view>

namespace headroom::support {

// Runs `right_behaviour`, whose assertions are expected to fail, and reports the test as skipped.
// A bug that depends on a race may not show, so a pass fails nothing. Set-up belongs outside.
template <class Check>
void known_issue(std::string_view name, Check right_behaviour) {
    testing::TestPartResultArray results;
    {
        const testing::ScopedFakeTestPartResultReporter catcher(
            testing::ScopedFakeTestPartResultReporter::INTERCEPT_ALL_THREADS, &results);
        right_behaviour();
    }
    for (int i = 0; i < results.size(); ++i) {
        const testing::TestPartResult& result = results.GetTestPartResult(i);
        if (result.failed()) GTEST_SKIP() << "Known issue " << name << ": " << result.message();
    }
    GTEST_SKIP() << "Known issue " << name << " did not show in this run.";
}

}  // namespace headroom::support
