#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <condition_variable>
#include <set>

#include "fix_venue/line.h"
#include "headroom/client.h"
#include "runtime/rig.h"

namespace headroom::runtime {
namespace {

using support::eventually;
using support::must;

// Stands in for the machine's resolver, so that no question leaves this process.
class NameServer {
public:
    void publish(const std::string& name, std::vector<std::string> numbers) {
        const std::lock_guard lock(mutex_);
        names_[name] = std::move(numbers);
        silent_.erase(name);
        changed_.notify_all();
    }
    void keep_silent_on(const std::string& name) {
        const std::lock_guard lock(mutex_);
        silent_.insert(name);
    }
    int questions(const std::string& name) {
        const std::lock_guard lock(mutex_);
        return questions_[name];
    }
    std::vector<std::string> answer(const std::string& name) {
        std::unique_lock lock(mutex_);
        ++questions_[name];
        changed_.wait(lock, [&] { return !silent_.contains(name); });
        return names_[name];
    }

private:
    std::mutex mutex_;
    std::condition_variable changed_;
    std::map<std::string, std::vector<std::string>> names_;
    std::set<std::string> silent_;
    std::map<std::string, int> questions_;
};

NameServer& name_server() {
    static NameServer& server = *new NameServer;
    return server;
}

// The process remembers names, so each use has a new one.
std::string new_name(std::vector<std::string> numbers = {}) {
    static int count = 0;
    std::string name = fmt::format("host-{}.test", ++count);
    name_server().publish(name, std::move(numbers));
    return name;
}

struct HostNames : testing::Test, Rig {
    // The left node knows the right one by that name.
    [[nodiscard]] LoopOptions calling(const std::string& name) const {
        LoopOptions chosen = options(left_id);
        chosen.addresses[right_id].host = name;
        return chosen;
    }
};

TEST_F(HostNames, NodesThatShareAHostCostOneQuestion) {
    const std::string name = new_name({"127.0.0.1"});
    LoopOptions many = calling(name);
    for (std::uint32_t index = 0; index < 50; ++index)
        many.addresses[{Role::gateway, index}] = {name, 1};
    const auto loop = must(Loop::open(many));
    EXPECT_EQ(name_server().questions(name), 1);
}

TEST_F(HostNames, ANameWithNoAnswerHoldsUpNoOther) {
    const std::string silent = new_name();
    name_server().keep_silent_on(silent);
    LoopOptions chosen = calling(new_name({"127.0.0.1"}));
    chosen.addresses[{Role::gateway, 0}] = {silent, 1};
    Peer left(chosen), right(options(right_id));
    EXPECT_TRUE(left.reach(right));
    name_server().publish(silent, {});
}

TEST_F(HostNames, ANodeIsReachedOnceItsNameIsAnswered) {
    const std::string name = new_name();
    name_server().keep_silent_on(name);
    Peer left(calling(name)), right(options(right_id));
    name_server().publish(name, {"127.0.0.1"});
    EXPECT_TRUE(left.reach(right));
}

TEST_F(HostNames, ANodeIsReachedAtItsSecondAddress) {
    Peer left(calling(new_name({"127.0.0.9", "127.0.0.1"}))), right(options(right_id));
    EXPECT_TRUE(left.reach(right));
}

TEST_F(HostNames, ANodeIsFollowedToItsNewAddress) {
    const std::string name = new_name({"127.0.0.9"});
    Peer left(calling(name)), right(options(right_id));
    name_server().publish(name, {"127.0.0.1"});
    EXPECT_TRUE(left.reach(right));
}

TEST_F(HostNames, TheLastAddressStandsWhileTheServerIsSilent) {
    const Address address{new_name({"127.0.0.7"}), 1};
    must(resolve(address));
    name_server().keep_silent_on(address.host);
    ASSERT_TRUE(eventually([&] {
        return numeric_host(address) != "127.0.0.7" || name_server().questions(address.host) == 2;
    }));
    EXPECT_EQ(numeric_host(address), "127.0.0.7");
    name_server().publish(address.host, {});
}

TEST_F(HostNames, AVenueIsCalledAtEachOfItsAddresses) {
    const Descriptor listener = must(listen_on(right_port.address()));
    const fix_venue::SessionSettings settings{
        .address = {new_name({"127.0.0.8", "127.0.0.9", "127.0.0.1"}), right_port.address().port}};
    const auto call = [&] {
        fix_venue::Line line(settings, [](int) {});
        Result<bool> connected = false;
        EXPECT_TRUE(eventually([&] { return (connected = line.connect()) != false; }));
        if (connected) line.keep_address();
        return connected.has_value();
    };
    const std::vector calls{call(), call(), call(), call()};
    EXPECT_THAT(calls, testing::ElementsAre(false, false, true, true));
}

TEST_F(HostNames, AClientStartsWithANameThatIsGoneAndFindsItLater) {
    const Descriptor listener = must(listen_on(right_port.address()));
    const Address gateway{new_name(), right_port.address().port};
    ClientListener deaf;
    headroom::Client client({.gateways = {gateway.text()}, .name = "a", .secret = "b"}, deaf);
    ASSERT_TRUE(eventually([&] {
        client.poll(1ms);
        return client.last_error().find("can't resolve " + gateway.host) != std::string::npos;
    }));
    name_server().publish(gateway.host, {"127.0.0.9", "127.0.0.1"});
    EXPECT_TRUE(eventually([&] {
        client.poll(1ms);
        return static_cast<bool>(accept_from(listener.get()));
    }));
}

struct Found {
    addrinfo entry;
    sockaddr_in address;
};

}  // namespace
}  // namespace headroom::runtime

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* /*service*/, const addrinfo* /*hints*/,
                           addrinfo** first) {
    using headroom::runtime::Found;
    const std::vector<std::string> numbers = headroom::runtime::name_server().answer(name);
    if (numbers.empty()) return EAI_NONAME;
    auto* all = new Found[numbers.size()]{};
    for (std::size_t place = 0; place < numbers.size(); ++place) {
        inet_pton(AF_INET, numbers[place].c_str(), &all[place].address.sin_addr);
        all[place].entry.ai_addr = reinterpret_cast<sockaddr*>(&all[place].address);
        if (place != 0) all[place - 1].entry.ai_next = &all[place].entry;
    }
    *first = &all->entry;
    return 0;
}

extern "C" void freeaddrinfo(addrinfo* first) noexcept {
    delete[] reinterpret_cast<headroom::runtime::Found*>(first);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
