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

// Losing these to a power cut costs nothing: they are repeated, and number nothing.
bool is_routine(Frame frame) {
    static const std::size_t heartbeat_bytes = wire::encode(OrderBatch{}).size();
    return frame.type == DropConfirm::type || frame.type == broker::Bookmarked::type ||
           (frame.type == OrderBatch::type && frame.body.size() == heartbeat_bytes);
}

}  // namespace

class Adapter::Parts final : public Node, private Host, private broker::Outlet {
public:
    Parts(const Options& options, config::ClusterFile file)
        : signals_(options.stops_on_signals ? runtime::catch_stop_signals() : Descriptor{}),
          file_(std::move(file)),
          self_{Role::exchange, options.index},
          path_(file_.disk_folder(self_) / "books"),
          founding_(or_throw(config::founding_reference(file_))),
          member_(or_throw(directory::Member::join(file_, self_))) {
        if (!watched_) throw std::runtime_error("no event loop: " + last_error());
        if (const auto cause = config::read_file(refusal_path())) throw std::runtime_error(*cause);
        or_throw(config::create_folder(path_.parent_path()));
        books_ = or_throw(DurableExchange::open(*this, runtime::now(), path_, [this](Host& host) {
            auto made = broker::make_broker(host, file_.settings, self_, founding_, *this);
            broker_ = made.get();
            return made;
        }));
        requests_.clear();  // The replay's. They may have been sent, so they are only asked about.
        tell(broker::StateChanged{State::down});
        tell(broker::Restarted{});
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
        take(runtime::now(), self_, {Message::type, wire::encode(message)});
    }

    void save() {
        books_->sync();
        must_save_ = false;
    }

    void on_message(Instant now, NodeId from, Frame frame) override {
        const auto on_ping = [&](ExchangePing ping) {
            if (state_ == State::up) loop().send(from, ExchangePong{ping, now});
        };
        const auto on_view = [&](const ShardView& view) {
            const Reference& known = broker_->reference();
            if (view.extent == known.extent() && view.edition.number <= known.edition()) return;
            if (view.query == reference_query())
                tell(broker::Learned{view.additions, view.edition, view.restated});
        };
        if (!dispatch<ExchangePing>(frame, on_ping) && !dispatch<ShardView>(frame, on_view)) {
            take(now, from, frame);
        }
    }

    Instant on_tick(Instant now) override {
        link_->poll();
        const Instant next = books_->on_tick(runtime::now());
        if (must_save_ || !requests_.empty()) save();
        for (const auto& [to, type, body] : std::exchange(frames_, {})) {
            loop().send_frame(to, {type, body});
        }
        for (const auto& [request, expires] : std::exchange(requests_, {})) pass(request, expires);
        if (now >= reference_due_) {
            reference_due_ = now + reference_interval;
            for (const NodeId ledger : file_.replicas(0)) loop().send(ledger, reference_query());
        }
        return must_save_ || !requests_.empty() ? now : std::min(next, now + poll_interval_max);
    }

private:
    struct HeldFrame {
        NodeId to;
        MessageType type = 0;
        Buffer body;
    };

    void take(Instant now, NodeId from, Frame frame) {
        must_save_ = must_save_ || !is_routine(frame);
        books_->on_message(now, from, frame);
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
            "{} is new or out of date: shard {} has booked fills that it lacks, and would take its "
            "next ones for repeats; put the node's latest disk back",
            path_.string(), shard);
        or_throw(config::replace_file(refusal_path(), cause, config::Readers::owner));
        throw std::runtime_error(cause);
    }
    [[nodiscard]] config::Path refusal_path() const { return path_.parent_path() / "refused"; }

    void send_frame(NodeId to, Frame frame) override {
        frames_.push_back({to, frame.type, {frame.body.begin(), frame.body.end()}});
    }
    void reject_frame() override { loop().reject_frame(); }
    std::uint64_t random() override { return loop().random(); }
    std::int64_t wall_ns() override { return loop().wall_ns(); }
    void log(Severity severity, std::string_view text) override { loop().log(severity, text); }
    void trace(const Trace& event) override { loop().trace(event); }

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
    std::vector<HeldFrame> frames_;
    std::vector<std::pair<Request, std::uint32_t>> requests_;
    bool must_save_ = false;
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
void Adapter::suspect_loss() { parts_->tell(broker::LossSuspected{}); }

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
