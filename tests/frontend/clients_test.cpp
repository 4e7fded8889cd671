#include "frontend/clients.h"

#include <gmock/gmock.h>

#include "support/temporary_folder.h"

namespace headroom::frontend {
namespace {

using std::filesystem::perms;
using testing::HasSubstr;

TEST(Clients, TheCreatedFileIsPrivateAndIsNeverReplaced) {
    const support::TemporaryFolder folder;
    const auto path = folder.path() / "clients.toml";
    ASSERT_TRUE(create_clients_file(path));
    EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
    const std::string secret = load_clients(path).value().at(0).secret;
    ASSERT_TRUE(create_clients_file(path));
    EXPECT_EQ(load_clients(path).value().at(0).secret, secret);

    std::filesystem::permissions(path, perms::others_read, std::filesystem::perm_options::add);
    EXPECT_THAT(load_clients(path).error(), HasSubstr("chmod 600"));
}

TEST(Clients, ErrorsNameTheLineAndTheCause) {
    const std::string good = "[[client]]\nname = 'a'\nsecret = '0123456789abcdef'\n";
    const auto error_in = [](const std::string& text) { return parse_clients(text, "f").error(); };
    EXPECT_EQ(error_in(good + "desk = ['x']"), "f:4: unknown key \"desk\"");
    EXPECT_EQ(error_in(good + "accounts = [1]"), "f:4: accounts must be a list of strings");
    EXPECT_EQ(error_in(good + "cancel_on_disconnect = 1"),
              "f:4: cancel_on_disconnect must be true or false");
    EXPECT_TRUE(
        parse_clients(good + "cancel_on_disconnect = true", "f")->at(0).cancel_on_disconnect);
    EXPECT_EQ(error_in(good + good), "f:4: a second client is named a");
    EXPECT_THAT(error_in("[[client]]\nname = 'a'\nsecret = 'x'"), HasSubstr("f:1: secret must"));
    EXPECT_THAT(error_in("[[client]]\nname = '../a'"), HasSubstr("f:1: name must"));
    EXPECT_THAT(error_in("\n[[client"), HasSubstr("f:2: "));
}

}  // namespace
}  // namespace headroom::frontend
