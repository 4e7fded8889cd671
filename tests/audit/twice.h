// Plays one history twice: as a correct system would, and with one bug planted.
#pragma once

#include <gtest/gtest.h>

#include "audit/scene.h"

namespace headroom::audit {

class Twice : public testing::TestWithParam<bool> {
protected:
    template <class Value>
    static Value pick(Value correct, Value planted) {
        return GetParam() ? planted : correct;
    }
    Findings expect_if_planted(std::string_view violation) {
        Findings findings = scene.audit();
        EXPECT_EQ(violations_in(findings), pick(Counts{}, Counts{{violation, 1}}));
        EXPECT_EQ(findings.examples.size(), pick(0U, 1U));
        return findings;
    }

    Scene scene;
};

}  // namespace headroom::audit
