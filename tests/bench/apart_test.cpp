#include "bench/apart.h"

#include <gmock/gmock.h>
#include <sys/wait.h>

#include <csignal>

#include "bench/stage.h"
#include "support/temporary_folder.h"

namespace headroom::bench {
namespace {

TEST(Apart, TwoProcessesMayShareOnlyTheStage) {
    const support::TemporaryFolder folder;
    const Stage stage(folder.path() / "stage");
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) _exit(pause());
    const std::array processes{getpid(), child};
    EXPECT_TRUE(check_apart(processes, stage.folder()));
    const Result<> shared = check_apart(processes, folder.path() / "another");
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
    ASSERT_FALSE(shared);
    EXPECT_THAT(shared.error(), testing::HasSubstr("stage/board"));
}

}  // namespace
}  // namespace headroom::bench
