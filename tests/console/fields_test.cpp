#include <gmock/gmock.h>

#include "console/documents.h"

namespace headroom::console {
namespace {

TEST(Fields, ANumberKeepsEveryDigit) {
    const auto amount = [](const std::string& text) {
        return parse_fields("{\"amount\": " + text + "}").value().at("amount");
    };
    EXPECT_EQ(amount("999999999999.999999"), "999999999999.999999");
    EXPECT_EQ(amount("12345678901.0000004"), "12345678901.0000004");
    EXPECT_EQ(amount("1e-06"), "0.000001");
    EXPECT_EQ(amount("4e-7"), "4e-7");
}

TEST(Fields, OnlyAFlatObjectWithEachNameOnceIsTaken) {
    for (const char* body : {"", "5", "[]", "null", "{", R"({"a": 1} 2)"}) {
        EXPECT_EQ(parse_fields(body).error(), "the body must be a JSON object") << body;
    }
    for (const char* body : {R"({"a": {}})", R"({"a": [1]})", R"({"a": null})"}) {
        EXPECT_THAT(parse_fields(body).error(), testing::StartsWith("'a' must be")) << body;
    }
    EXPECT_EQ(parse_fields(R"({"a": 1, "a": 2})").error(), "'a' is given twice");
}

}  // namespace
}  // namespace headroom::console
