// adapter::Adapter: a broker on a real clock, disk and event loop.
//
// Nothing leaves, for the cluster or for the venue, before the inputs that caused it are synced. So
// all that one turn of the loop brings shares one sync, and no crash takes back a word.
#include "headroom/adapter.h"

#include <sys/epoll.h>

#include "adapter/durable_exchange.h"
#include "base/or_throw.h"
#include "base/system_failure.h"
#include "broker/broker.h"
#include "config/files.h"
#include "config/founding.h"
#include "config/refusals.h"
#include "directory/member.h"
#include "protocol/operator.h"
#include "runtime/clock.h"
#include "runtime/stop_signals.h"

namespace headroom::adapter {
namespace {

constexpr Duration poll_interval_max = 10ms;
constexpr Duration reference_interval = 100ms;

config::ClusterFile load_for(const Options& options) {
    config::ClusterFile file = or_throw(config::load(options.cluster_file));
    if (options.index >= file.settings.topology.exchanges) {
        throw std::runtime_error(
            fmt::format("{} has no exchange {}", options.cluster_file, options.index));
    }
    or_throw(config::check_reference(file));
    return file;
}

// A bit for each other exchange node that is an adapter.
std::uint32_t siblings_of(const config::ClusterFile& file, NodeId self) {
    std::uint32_t bits = 0;
    for (const NodeId node : file.nodes(Role::exchange)) {
        const auto found = file.placements.find(node_name(node));
        if (node == self || found == file.placements.end()) continue;
        bits |= std::uint32_t{found->second.is_adapter()} << node.index;
    }
    return bits;
}

}  // namespace

class Adapter::Parts final : public Node, private broker::Outlet {
public:
    Parts(const Options& options, config::ClusterFile file)
        : signals_(options.stops_on_signals ? runtime::catch_stop_signals() : Descriptor{}),
          file_(std::move(file)),
          self_{Role::exchange, options.index},
          path_(file_.disk_folder(self_) / "books"),
          founding_(or_throw(config::founding_reference(file_))),
          member_(or_throw(directory::Member::join(file_, self_))) {
        if (!watched_) throw std::runtime_error("no event loop: " + last_error());
        or_throw(config::claim_folder(path_.parent_path(), or_throw(config::cluster_id(file_))));
        if (or_throw(config::is_present(refusal_path()))) {
            throw std::runtime_error(or_throw(config::read_file(refusal_path())));
        }
        const auto make = [this](Host& host, const Settings& settings) {
            auto made = broker::make_broker(host, settings, self_, founding_, *this);
            broker_ = made.get();
            return made;
        };
        auto opened = DurableExchange::open(loop(), runtime::now(), file_.settings, path_, make);
        // The note only serves `kill --cancel`, so no error of its own counts.
        const config::Path note = config::unopened_file(file_, self_);
        if (!opened)
            std::ignore = config::replace_file(note, opened.error(), config::Readers::owner);
        books_ = or_throw(std::move(opened));
        std::error_code ignored;
        std::filesystem::remove(note, ignored);
        requests_.clear();  // The replay's. They may have been sent, so they are only asked about.
        tell(broker::StateChanged{State::down});
        tell(broker::Restarted{});
        tell(broker::Siblings{siblings_of(file_, self_), options.drop_copy});
        if (signals_) loop().watch(signals_.get(), [this] { loop().stop(); });
        loop().watch(watched_.get(), [] {});
        loop().log(Severity::info, "listening on " + file_.address(self_).text());
    }

    runtime::Loop& loop() { return member_->loop(); }
    [[nodiscard]] const broker::Broker& broker() const { return *broker_; }

    void run(Link& link) {
        link_ = &link;
        loop().run(*this, file_.settings.centre_gather());
        or_throw(books_->checkpoint(runtime::now()));
        loop().log(Severity::info, "stopped");
    }

    void watch(int descriptor) {
        epoll_event event{.events = EPOLLIN};
        if (epoll_ctl(watched_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
            throw std::runtime_error("can't watch the link: " + last_error());
        }
    }

    void set_state(State state) {
        if (std::exchange(state_, state) != state) tell(broker::StateChanged{state});
    }

    template <class Message>
    void tell(const Message& message) {
        has_news_ = true;
        books_->on_message(runtime::now(), self_, {Message::type, wire::encode(message)});
    }

    void save() { books_->sync(); }

    void on_message(Instant now, NodeId from, Frame frame) override {
        const auto on_ping = [&](ExchangePing ping) {
            if (state_ == State::up) loop().send(from, ExchangePong{ping, now});
        };
        const auto on_view = [&](const ShardView& view) {
            const Reference& known = broker_->reference();
            const auto is_known = [&] {
                return view.extent == known.extent() && view.edition.number <= known.edition();
            };
            if (view.query == reference_query()) {
                // A leader that has been deposed may be behind.
                if (view.edition.number >= known.edition() && view.cutoffs != broker_->cutoffs())
                    tell(broker::CutoffsStated{view.cutoffs});
                if (!is_known()) tell(broker::Learned{view.additions, view.edition, view.restated});
            }
            if (!is_known()) return;
            reference_heard_at_ = now;
            hear_of_reference({.is_current = true, .day_closed = view.day_closed != 0});
        };
        if (!loop().dispatch<ExchangePing>(frame, on_ping) &&
            !loop().dispatch<ShardView>(frame, on_view)) {
            books_->on_message(now, from, frame);
        }
    }

    Instant on_tick(Instant now) override {
        link_->poll();
        if (now - reference_heard_at_ > broker::reference_silence_max) {
            hear_of_reference(
                {.is_current = false, .day_closed = broker_->reference_heard().day_closed});
        }
        const Instant next = books_->on_tick(runtime::now());
        if (!requests_.empty()) save();
        has_news_ = false;
        for (const auto& [request, expires] : std::exchange(requests_, {})) pass(request, expires);
        if (now >= reference_due_) {
            reference_due_ = now + reference_interval;
            for (const NodeId ledger : file_.replicas(0)) loop().send(ledger, reference_query());
        }
        return has_news_ || !requests_.empty() ? now : std::min(next, now + poll_interval_max);
    }

private:
    void hear_of_reference(broker::ReferenceHeard heard) {
        if (heard != broker_->reference_heard()) tell(heard);
    }

    [[nodiscard]] ShardQuery reference_query() const {
        const Reference& known = broker_->reference();
        return {
            .brief = 1, .with_additions = 1, .known = known.extent(), .edition = known.edition()};
    }

    // The sync may have taken long, or the process may have been paused.
    void pass(const Request& request, std::uint32_t expires) {
        if (request.ask > Ask::amend) {
            if (state_ != State::down) link_->send(request);
        } else if (state_ == State::up &&
                   !has_expired(expires, runtime::now(), file_.settings.lease_term)) {
            link_->send(request);
        } else {
            tell(broker::Reported{{.news = News::rejected, .id = request.id}});
        }
    }

    void send(Request request, std::uint32_t expires) override {
        requests_.emplace_back(std::move(request), expires);
    }
    // The venue's resends may by now have made the books look whole, so the refusal is kept.
    void on_books_lost(std::uint32_t shard) override {
        const std::string cause = fmt::format(
            "{} is new or out of date: shard {} has heard of orders or fills that it lacks; put "
            "the "
            "node's latest disk back, or end its orders with `headroom venue cancel-orders` and "
            "see \"Lost books\" in docs/venues.md",
            path_.string(), shard);
        or_throw(config::replace_file(refusal_path(), cause, config::Readers::owner));
        throw std::runtime_error(cause);
    }
    [[nodiscard]] config::Path refusal_path() const { return config::refusal_file(file_, self_); }

    Descriptor signals_;
    Descriptor watched_{epoll_create1(EPOLL_CLOEXEC)};
    config::ClusterFile file_;
    NodeId self_;
    config::Path path_;
    Reference founding_;
    std::unique_ptr<directory::Member> member_;
    std::unique_ptr<DurableExchange> books_;
    broker::Broker* broker_ = nullptr;  // Each checkpoint makes a new one.
    Link* link_ = nullptr;
    State state_ = State::down;
    std::vector<std::pair<Request, std::uint32_t>> requests_;
    bool has_news_ = false;
    Instant reference_heard_at_;
    Instant reference_due_;
};

Adapter::Adapter(const Options& options)
    : parts_(std::make_unique<Parts>(options, load_for(options))) {}
Adapter::~Adapter() = default;

void Adapter::run(Link& link) { parts_->run(link); }
void Adapter::stop() { parts_->loop().stop(); }
void Adapter::watch(int descriptor) { parts_->watch(descriptor); }
void Adapter::set_state(State state) { parts_->set_state(state); }
void Adapter::report(const Event& event) { parts_->tell(broker::Reported{event}); }
void Adapter::report(const Event& event, Price stop_price) {
    stop_price == no_stop ? report(event) : parts_->tell(broker::ReportedStop{event, stop_price});
}
void Adapter::suspect_loss() { parts_->tell(broker::LossSuspected{}); }
void Adapter::note_logout() { parts_->tell(broker::LoggedOut{}); }

std::string Adapter::bookmark() const { return parts_->broker().bookmark(); }
void Adapter::set_bookmark(std::string bookmark) {
    if (bookmark == parts_->broker().bookmark()) return;
    parts_->tell(broker::Bookmarked{std::move(bookmark)});
}
void Adapter::save() { parts_->save(); }

void Adapter::log(Level level, std::string_view text) {
    static_assert(raw(Level::alert) == raw(Severity::alert));
    parts_->loop().log(static_cast<Severity>(level), text);
}

}  // namespace headroom::adapter
