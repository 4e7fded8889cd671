#include "cluster/provision.h"

#include <gtest/gtest.h>

#include "config/files.h"
#include "config/founding.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::cluster {
namespace {

namespace fs = std::filesystem;
using support::must;

config::ClusterFile machine_in(const support::TemporaryFolder& folder) {
    const auto write = [&](const char* name, std::string_view text) {
        must(config::replace_file(folder / name, text, config::Readers::everyone));
    };
    write("cluster.toml", "cluster.ring_folder = 'rings'\n");
    write(
        "reference/instruments.csv",
        "symbol,underlying,sector,kind,multiplier,price,scan_range,strike,expiry_days,volatility\n"
        "XYZ,,tech,stock,1,100,0.1,,,\n");
    write("reference/accounts.csv", "account,desk,kind,equity\nA,d,client,1000\n");
    return must(config::load(folder / "cluster.toml"));
}

TEST(Provision, AMachineThatWasGivenTheSecretDoesNotTakeItsFixSessionsForNew) {
    const support::TemporaryFolder first_folder;
    config::ClusterFile first = machine_in(first_folder);
    must(provision(first));
    EXPECT_TRUE(fs::exists(first.founding_mark(0)));

    const support::TemporaryFolder second_folder;
    config::ClusterFile second = machine_in(second_folder);
    must(config::create_private_folder(second.secret_path().parent_path()));
    fs::copy(first.secret_path(), second.secret_path());
    must(provision(second));
    EXPECT_TRUE(fs::exists(second.clients_path()));
    EXPECT_FALSE(fs::exists(second.founding_mark(0)));
}

}  // namespace
}  // namespace headroom::cluster
