#include "config/toml_text.h"

#include <gmock/gmock.h>

#include "support/results.h"

namespace headroom::config {
namespace {

using support::error_of;

std::string repeated(std::string_view part) {
    std::string text;
    for (int i = 0; i < 200'000; ++i) text += part;
    return text;
}

TEST(TomlText, RefusesAKeyOfManyPartsWhereverItStands) {
    for (const char* part : {"a.", "a . ", R"("=,\"#".)", R"('\'.)"}) {
        const std::string key = repeated(part) + "a";
        for (const std::string& text :
             {"[" + key + "]", "[[" + key + "]]", key + " = 1", "x = [{" + key + " = 1}]",
              "x = {y = '''a'''', " + key + " = 1}"}) {
            EXPECT_EQ(error_of(parse_toml("# it's\n" + text, "f")),
                      "f:2: a key may have at most 8 dotted parts");
        }
    }
}

TEST(TomlText, TakesDotsThatAreNotInKeys) {
    const std::string dots = repeated(".");
    for (const std::string& text :
         {"#" + dots, "x = '" + dots + "'", R"(x = "\")" + dots + '"', "x = '''\n'" + dots + "'''",
          "x = [" + repeated("1.5,") + "]", std::string("a.b.c.d.e.f.g.h = 1.5")}) {
        EXPECT_EQ(error_of(parse_toml(text, "f")), "no error");
    }
}

}  // namespace
}  // namespace headroom::config
