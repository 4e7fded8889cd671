#include "config/secrets.h"
#include "support/known_issue.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::config {
namespace {

using support::must;

TEST(KnownIssues, AGatewayDoesNotHoldTheKeyOfAKeeper) {
    const support::TemporaryFolder folder;
    const ClusterFile file{.data_folder = folder / "data", .base_port = 7000};
    must(create_secret(file.secret_path()));
    const runtime::Secret gateways = must(loop_options(file, {Role::gateway, 0})).secret;
    const runtime::Secret keepers = must(loop_options(file, {Role::keeper, 0})).secret;
    const bool is_shared = gateways == keepers;
    support::known_issue("one-shared-secret", is_shared, {.right = false, .wrong = true});
}

}  // namespace
}  // namespace headroom::config
