#include "headroom/feed.h"

#include <condition_variable>
#include <stdexcept>

#include "config/founding.h"
#include "config/terms.h"
#include "directory/member.h"
#include "directory/quiet_thread.h"
#include "operate/session.h"
#include "publish/tick_server.h"
#include "runtime/clock.h"

namespace headroom {
namespace {

constexpr Duration poll_interval = 100ms;
constexpr Duration look_timeout = 2s;

template <class T>
T or_throw(Result<T> result) {
    if (!result) throw std::runtime_error(result.error());
    return std::move(*result);
}

Result<operate::Session> open_session(const std::string& path) {
    auto file = config::load(path);
    if (!file) return tl::unexpected(file.error());
    if (file->feeds != 0) {
        return failure("{} has a simulated feed; set feeds = 0 under [topology]", path);
    }
    if (!config::is_founded(*file))
        return failure("{} has never run; give `headroom up` first", path);
    auto session = config::check_reference(*file)
                       .and_then([&] { return config::check_welcome(*file); })
                       .and_then([&] { return operate::Session::open(*file); });
    // So that symbols added since the founding are known at once. Prices don't wait for shard 0.
    if (session) std::ignore = session->refresh(look_timeout);
    return session;
}

}  // namespace

struct Feed::Parts {
    explicit Parts(operate::Session opened)
        : session(std::move(opened)),
          member(or_throw(directory::Member::join(session.file(), {Role::feed, 0}))),
          inbox(session.reference()),
          server(member->loop(), inbox, session.file().settings.tick),
          serving(directory::start_quiet_thread([this] { member->loop().run(server); })),
          following(directory::start_quiet_thread([this](const std::stop_token& stop) {
              std::mutex mutex;
              std::unique_lock lock(mutex);
              std::condition_variable_any sleeper;
              while (!stop.stop_requested()) {
                  follow_ledger();
                  sleeper.wait_for(lock, stop, poll_interval, [] { return false; });
              }
          })) {}
    ~Parts() { member->loop().stop(); }

    // Nodes keep an earlier feed's volatilities, so those that start later must hear them too.
    void follow_ledger() {
        const auto reply = session.look(
            {.brief = 1, .with_marks = static_cast<std::uint16_t>(!has_inherited)}, look_timeout);
        inbox.follow(session.reference());
        if (reply && !std::exchange(has_inherited, true))
            inbox.inherit(reply->message.volatilities);
    }

    operate::Session session;
    bool has_inherited = false;
    std::unique_ptr<directory::Member> member;
    publish::Inbox inbox;
    publish::TickServer server;
    std::jthread serving;
    std::jthread following;
};

std::string_view name_of(FeedResult result) {
    static constexpr std::array<std::string_view, 7> names{
        "taken",          "unknown_symbol",      "not_an_option",     "bad_price",
        "bad_volatility", "no_underlying_price", "no_volatility_fits"};
    return raw(result) < names.size() ? names[raw(result)] : "unknown";
}

Feed::Feed(const std::string& cluster_file)
    : parts_(std::make_unique<Parts>(or_throw(open_session(cluster_file)))) {}
Feed::~Feed() = default;

FeedResult Feed::publish_price(std::string_view symbol, Price price) {
    return parts_->inbox.put_price(runtime::now(), symbol, price);
}
FeedResult Feed::publish_volatility(std::string_view symbol, double volatility) {
    return parts_->inbox.put_volatility(symbol, volatility);
}
void Feed::heartbeat() { parts_->inbox.put_heartbeat(runtime::now()); }
std::size_t Feed::volatilities_waiting() const { return parts_->inbox.volatilities_waiting(); }

}  // namespace headroom
