#include "headroom/feed.h"

#include <condition_variable>
#include <stdexcept>

#include "config/founding.h"
#include "config/terms.h"
#include "directory/member.h"
#include "operate/session.h"
#include "protocol/feed_poll.h"
#include "publish/tick_server.h"
#include "runtime/clock.h"
#include "runtime/quiet_thread.h"
#include "runtime/standard_streams.h"

namespace headroom {
namespace {

constexpr Duration poll_interval = 100ms;
constexpr Duration look_timeout = 2s;

template <class T>
T or_throw(Result<T> result) {
    if (!result) throw std::runtime_error(result.error());
    return std::move(*result);
}

Result<operate::Session> open_session(const std::string& path, std::uint32_t index) {
    if (index > 1) return failure("there is no feed:{}; a cluster has feed:0 and feed:1", index);
    runtime::fill_standard_streams();
    auto file = config::load(path);
    if (!file) return tl::unexpected(file.error());
    if (file->feeds != 0) {
        return failure("{} has a simulated feed; set feeds = 0 under [topology]", path);
    }
    if (!config::is_founded(*file))
        return failure("{} has never run; give `headroom up` first", path);
    file->acts_as = NodeId{Role::feed, index};
    return config::check_reference(*file)
        .and_then([&] { return config::check_welcome(*file); })
        .and_then([&] { return operate::Session::open(*file); });
}

}  // namespace

struct Feed::Parts {
    Parts(operate::Session opened, std::uint32_t index)
        : session(std::move(opened)),
          founding(session.reference()),
          member(or_throw(directory::Member::join(session.file(), {Role::feed, index}))),
          server(member->loop(), inbox, checks, member->settings(), index),
          serving(runtime::start_quiet_thread([this] { member->loop().run(server); })) {
        // So that a wrong symbol is refused at once, if the cluster is up.
        check_names();
        following = runtime::start_quiet_thread([this, index](const std::stop_token& stop) {
            std::mutex mutex;
            std::unique_lock lock(mutex);
            std::condition_variable_any sleeper;
            while (!stop.stop_requested()) {
                if (checks.done != 0) follow_ledger(index);
                if (checks.done != checks.asked) check_names();
                sleeper.wait_for(lock, stop, poll_interval, [] { return false; });
            }
        });
    }
    ~Parts() { member->loop().stop(); }

    void follow_ledger(std::uint32_t index) {
        const auto brief = static_cast<std::uint8_t>(brief_for_feed + index);
        const auto reply = session.look({.brief = brief, .page = edition}, look_timeout);
        if (!reply) return;
        inbox.follow(session.reference(), reply->message.awaited);
        edition = session.reference()->edition();
        checks.followed_at = runtime::now();
    }

    // Nodes keep another feed's volatilities, so those that start later must hear them too.
    void check_names() {
        const std::uint64_t asked = checks.asked;
        const std::uint8_t is_first = checks.done == 0 ? 1 : 0;
        auto anew = operate::Session::open(session.file(), founding);
        if (!anew) return;
        const auto reply =
            anew->look({.brief = 1, .with_market = is_first, .with_marks = 1}, look_timeout);
        if (!reply) return;
        session = std::move(*anew);
        inbox.confirm(session.reference(), reply->message.awaited);
        inbox.inherit(reply->message.volatilities);
        inbox.inherit_outlived(reply->message.prices, reply->message.outlived);
        checks.followed_at = runtime::now();
        checks.done = asked;
    }

    operate::Session session;
    std::uint32_t edition = 0;  // The inbox has at least this one.
    std::shared_ptr<const Reference> founding;
    std::unique_ptr<directory::Member> member;
    publish::Inbox inbox;
    publish::NameChecks checks;
    publish::TickServer server;
    std::jthread serving;
    std::jthread following;
};

std::string_view name_of(FeedResult result) {
    static constexpr std::array<std::string_view, 8> names{
        "taken",          "unknown_symbol",      "not_an_option",      "bad_price",
        "bad_volatility", "no_underlying_price", "no_volatility_fits", "nothing_published"};
    return raw(result) < names.size() ? names[raw(result)] : "unknown";
}

Feed::Feed(const std::string& cluster_file) : Feed(cluster_file, 0) {}
Feed::Feed(const std::string& cluster_file, std::uint32_t index)
    : parts_(std::make_unique<Parts>(or_throw(open_session(cluster_file, index)), index)) {}
Feed::~Feed() = default;

FeedResult Feed::publish_price(std::string_view symbol, Price price) {
    return parts_->inbox.put_price(runtime::now(), symbol, price);
}
FeedResult Feed::publish_volatility(std::string_view symbol, double volatility) {
    return parts_->inbox.put_volatility(symbol, volatility);
}
FeedResult Feed::confirm(std::string_view symbol) { return parts_->inbox.put_confirmation(symbol); }
void Feed::heartbeat() { parts_->inbox.put_heartbeat(runtime::now()); }
std::size_t Feed::volatilities_waiting() const { return parts_->inbox.volatilities_waiting(); }

}  // namespace headroom
