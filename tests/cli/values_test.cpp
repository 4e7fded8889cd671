// How the command line reads its values. No cluster runs.
#include <gmock/gmock.h>

#include "config/files.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::cli {
namespace {

using testing::HasSubstr;

std::string output_of(const std::string& arguments) {
    const support::TemporaryFolder folder;
    std::ignore = std::system(
        fmt::format("cd '{}' && '{}' {} > output 2>&1", folder.path().string(), PROGRAM, arguments)
            .c_str());
    return support::must(config::read_file(folder / "output"));
}

TEST(CommandLine, LeadingZerosDoNotMakeANumberOctal) {
    EXPECT_THAT(output_of("order buy A S 1 --fill 0777777777777"), HasSubstr(" 777777777777 "));
    EXPECT_THAT(output_of("order buy A S 0109"), HasSubstr("cluster.toml"));
}

TEST(CommandLine, OnlyDecimalNumbersAreTaken) {
    for (const char* arguments : {"order buy A S 0x10", "order buy A S 1 --timeout nan",
                                  "move-prices 0x1p-1", "simulate --seed -1"}) {
        EXPECT_THAT(output_of(arguments), HasSubstr("decimal number")) << arguments;
    }
}

TEST(CommandLine, AnEmptyValueIsNotTakenForNone) {
    for (const char* arguments : {"order buy A S 1 --price ''", "order sell A S 1 --stop ''",
                                  "down --host ''", "deposit A 1 --why a --id ''"}) {
        EXPECT_THAT(output_of(arguments), HasSubstr("it is empty")) << arguments;
    }
}

}  // namespace
}  // namespace headroom::cli
