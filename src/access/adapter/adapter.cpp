// adapter::Adapter: a broker on a real clock and event loop, between its link and its cluster.
#include "headroom/adapter.h"

#include <poll.h>
#include <sys/epoll.h>

#include "adapter/first_adapter.h"
#include "adapter/kept_books.h"
#include "adapter/quick_link.h"
#include "base/or_throw.h"
#include "base/system_failure.h"
#include "broker/mirror.h"
#include "broker/name_wait.h"
#include "config/founding.h"
#include "directory/member.h"
#include "protocol/editions.h"
#include "protocol/names_in_use.h"
#include "protocol/operator.h"
#include "protocol/own_connection.h"
#include "runtime/clock.h"
#include "runtime/log.h"
#include "runtime/own_core.h"
#include "runtime/stop_signals.h"

namespace headroom::adapter {
namespace {

constexpr Duration poll_interval = 1ms;
constexpr Duration reference_interval = 100ms;
// Changes that nothing waits for are written this late.
constexpr Duration unwritten_age_max = 1s;
// While these are on their way the next one grows, so busy keepers get fewer and larger ones.
constexpr std::size_t unsaved_batches_max = 8;
constexpr std::size_t burst_requests = 64;
constexpr Duration last_save_patience = 2s;
// Peers keep a connection to a frozen predecessor until this process has called them.
constexpr Duration greets_for = 3s;

struct Deaf final : Node {
    void on_message(Instant /*now*/, NodeId /*from*/, Frame /*frame*/) override {}
    Instant on_tick(Instant /*now*/) override { return Instant::max(); }
};

config::ClusterFile load_for(const Options& options) {
    config::ClusterFile file = or_throw(config::load(options.cluster_file));
    if (options.index >= file.settings.topology.exchanges) {
        throw std::runtime_error(
            fmt::format("{} has no exchange {}", options.cluster_file, options.index));
    }
    if (options.shadow != file.settings.shadow) {
        throw std::runtime_error(
            fmt::format("{} is of a {} cluster, and this adapter is not for one",
                        options.cluster_file, options.shadow ? "live" : "shadow"));
    }
    const bool is_standby =
        std::getenv(standby_variable) != nullptr && file.standby_address(options.index);
    file.acts_as = NodeId{is_standby ? Role::standby : Role::exchange, options.index};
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

class Adapter::Parts final : public Node {
public:
    Parts(const Options& options, config::ClusterFile file)
        : signals_(options.stops_on_signals ? runtime::catch_stop_signals() : Descriptor{}),
          file_(std::move(file)),
          self_{Role::exchange, options.index},
          siblings_{siblings_of(file_, self_), options.drop_copy},
          takes_spreads_(options.takes_spreads),
          passed_tags_(options.passed_tags) {
        if (!watched_) throw std::runtime_error("no event loop: " + last_error());
        if (options.shadow) {
            mirror_.emplace(options.has_only_trades,
                            [this](const Event& event) { book(event, no_stop); });
        }
        // Of two, only the one that has the books may answer as the exchange.
        if (!file_.standby_address(self_.index)) join();
    }

    // False if it was stopped first.
    bool has_books() { return is_open_ || take_books(); }
    broker::Broker& broker() { return books_.broker(); }
    broker::Outgate& gate() { return books_.gate(); }
    void log(Severity severity, std::string_view text) { log_.write(severity, text); }

    void run(Link& link, QuickLink* quick) {
        if (!has_books()) return;
        link_ = &link;
        quick_ = quick;
        if (quick != nullptr && quick->sends_ahead()) gate().allow_ahead();
        if ((takes_spreads_ || quick != nullptr) && !mirror_) gate().allow_spreads();
        gate().allow_tags(quick != nullptr ? quick->passed_tags() : passed_tags_);
        loop().run(*this, quick != nullptr ? Duration{} : file_.settings.centre_gather());
        set_state(State::down);
        save();
        log(Severity::info, "stopped");
    }

    void stop() { is_stopping_ = true; }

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
        if (has_books()) give(runtime::now(), self_, {Message::type, wire::encode(message)});
    }

    void report(const Event& event, Price stop_price) {
        if (!has_books()) return;
        mirror_ ? mirror_->on_copy(runtime::now(), event) : book(event, stop_price);
    }

    void save() {
        if (!has_books()) return;
        const std::uint64_t batch = gate().ask_for_batch();
        write(runtime::now());
        for (books_.poll(); gate().saved() < batch; books_.poll()) {
            if (is_stopping())
                give_up_at_ = std::min(give_up_at_, runtime::now() + last_save_patience);
            if (runtime::now() > give_up_at_) {
                throw std::runtime_error("stopped before the keepers had saved its last changes");
            }
            wait_for_journal();
        }
    }

    void on_message(Instant now, NodeId from, Frame frame) override {
        const auto on_sibling = [&](const runtime::AdapterView& view) {
            if (from.role == Role::exchange && view.passes_orders != 0)
                broker().on_sibling_at_work(from.index, asked_before_);
        };
        const auto on_view = [&](const ShardView& view) {
            const Reference& known = broker().reference();
            const auto is_known = [&] {
                return view.extent == known.extent() && view.edition.number <= known.edition();
            };
            if (view.query == reference_query() && view.has_next_page != 0) {
                next_cutoffs_ = view.cutoffs;
                loop().send(from, editions_.query(known));
            } else if (view.query == reference_query()) {
                // A leader that has been deposed may be behind.
                if (view.edition.number >= known.edition() && view.cutoffs != broker().cutoffs())
                    tell(broker::CutoffsStated{view.cutoffs});
                if (!is_known()) tell(broker::Learned{view.additions, view.edition, view.restated});
            }
            hear_of_retired(view.retired_exchanges);
            if (!is_known()) return;
            reference_heard_at_ = now;
            hear_of_reference({.is_current = true, .day_closed = view.day_closed != 0});
        };
        const auto on_edition = [&](const Amendments& whole) { learn_large(whole); };
        const auto on_query = [&](runtime::AdapterQuery /*query*/) {
            loop().send(from, own_view(now));
        };
        if (!first_.on_message(loop(), now, from, frame) &&
            !loop().dispatch<runtime::AdapterQuery>(frame, on_query) &&
            !answer_gateway(now, from, frame) &&
            !loop().dispatch<runtime::AdapterView>(frame, on_sibling) &&
            !(frame.type == EditionPart::type &&
              editions_.on_message(loop(), from, frame, broker().reference(), on_edition)) &&
            !loop().dispatch<ShardView>(frame, on_view) &&
            !name_wait_.keep(now, known_changes(), from, frame)) {
            give(std::max(now, ticked_at_), from, frame);
        }
        // Or a backlog of orders would leave the venue's answers unread until it stopped reading
        // too.
        if (quick_ != nullptr && gate().departures().size() >= burst_requests)
            on_tick(runtime::now());
    }

    Instant on_tick(Instant now) override {
        ticked_at_ = now;
        if (is_stopping_ && now >= relied_on_until_) loop().stop();
        books_.poll();
        name_wait_.release(now, known_changes(), std::bind_front(&Parts::give, this, now));
        depart();
        const bool is_due = is_readable_ || quick_ == nullptr || now - polled_at_ >= poll_interval;
        if (is_due && !broker().awaits_gateways(now)) {
            is_readable_ = false;
            polled_at_ = now;
            if (quick_ != nullptr) {
                quick_->note_open_orders(broker().open_orders());
                quick_->note_load(broker().cutoffs().load.time_s);
            }
            link_->poll();
            if (quick_ != nullptr) hear_of_receipts();
        }
        if (now - reference_heard_at_ > broker::reference_silence_max) {
            hear_of_reference(
                {.is_current = false, .day_closed = broker().reference_heard().day_closed});
        }
        if (now >= reference_due_) ask_around(now);
        if (now >= step_due()) step(runtime::now());
        if (quick_ != nullptr) gate().let_cancels_pass(now);
        depart();
        return quick_ != nullptr && own_core_.is_had(now) ? now : step_due();
    }

private:
    runtime::Loop& loop() { return member_->loop(); }

    std::uint32_t known_changes() { return NamesInUse::changes_in(broker().reference().extent()); }

    bool passes_orders(Instant now) {
        return state_ == State::up && !gate().is_stalled(now) && broker().lets_orders_resume(now);
    }

    // False for any other message.
    bool answer_gateway(Instant now, NodeId from, Frame frame) {
        const auto on_names = [&](NamesInUse used) {
            if (used.turns > broker().reference().extent().turns) has_newer_names_.insert(from);
            if (name_wait_.on_in_use(now, used.changes, known_changes())) ask_around(now);
            broker().on_message(now, from, frame);
        };
        const auto on_ping = [&](ExchangePing ping) {
            if (has_newer_names_.erase(from) != 0 || is_stopping_ || !passes_orders(now)) return;
            loop().send(from, ExchangePong{ping, now, mirror_ ? 0 : own::follows_orders});
            relied_on_until_ = now + order_age_max(file_.settings);
        };
        return loop().dispatch<NamesInUse>(frame, on_names) ||
               loop().dispatch<ExchangePing>(frame, on_ping);
    }

    runtime::AdapterView own_view(Instant now) {
        runtime::AdapterView view{.passes_orders = passes_orders(now),
                                  .day_closed = broker().reference_heard().day_closed,
                                  .is_standby = is_standby_};
        first_.add_to(view, now);
        return view;
    }

    void join() {
        member_ = or_throw(is_standby_ ? directory::Member::stand_in(file_, self_)
                                       : directory::Member::join(file_, self_));
        if (signals_) loop().watch(signals_.get(), [this] { stop(); });
        loop().watch(watched_.get(), [this] { is_readable_ = true; });
        loop().watch(books_.journal().descriptor(), [this] { books_.journal().take_news(); });
        const auto address = is_standby_ ? file_.standby_address(self_.index) : std::nullopt;
        log(Severity::info, "listening on " + address.value_or(file_.address(self_)).text());
    }

    bool is_stopping() {
        pollfd signal{signals_.get(), POLLIN, 0};
        return is_stopping_ || (signals_ && poll(&signal, 1, 0) > 0);
    }

    void wait_for_journal() {
        pollfd news{books_.journal().descriptor(), POLLIN, 0};
        poll(&news, 1, 10);
        books_.journal().take_news();
    }

    void wait_behind_standby() {
        const auto line = or_throw(open_line_to_standby(file_, self_));
        line->watch(books_.journal().descriptor(), [this] { books_.journal().take_news(); });
        Instant call_at;
        for (Deaf deaf; !books_.is_held() && !is_stopping();) {
            const Instant now = runtime::now();
            if (now >= call_at) {
                line->send(self_, runtime::AdapterWaits{});
                call_at = now + runtime::AdapterWaits::interval;
            }
            line->turn(deaf, now + 10ms);
        }
    }

    bool take_books() {
        if (!member_ && !is_stopping()) log(Severity::info, "standing by for the books");
        if (!member_ && !is_standby_ && !is_stopping()) wait_behind_standby();
        for (Deaf deaf; !books_.is_held();) {
            if (is_stopping()) return false;
            member_ ? void(loop().turn(deaf, runtime::now() + 10ms)) : wait_for_journal();
        }
        if (is_stopping()) return false;
        if (!member_) join(), greets_until_ = runtime::now() + greets_for;
        books_.open(loop());
        is_open_ = true;
        tell(broker::Restarted{});
        tell(broker::StateChanged{State::down});
        tell(siblings_);
        if (mirror_)
            broker().for_each_open_request(std::bind_front(&broker::Mirror::follow, &*mirror_));
        save();
        books_.on_first_save();
        log(Severity::info, "has the books of " + node_name(self_));
        return true;
    }

    void book(const Event& event, Price stop_price) {
        gate().ask_for_batch();
        broker().on_report(quick_ != nullptr ? ticked_at_ : runtime::now(), event, stop_price);
    }

    void hear_of_receipts() {
        if (!quick_->sends_ahead()) gate().allow_ahead(false);
        const auto [first_wanted, refused] = quick_->take_receipts();
        if (first_wanted) broker().on_first_wanted(*first_wanted);
        for (const std::string& id : refused) broker().on_refused(id);
    }

    // The only way by which a request reaches a link.
    void send(const Request& request) {
        mirror_ ? mirror_->on_request(runtime::now(), request, state_ == State::up)
                : link_->send(request);
    }

    void give(Instant now, NodeId from, Frame frame) {
        gate().on_message(from, frame);
        broker().on_message(now, from, frame);
    }

    // News is gathered for a tick, as a batch costs more than an order.
    Instant step_due() {
        const bool writes = gate().has_news() && gate().unsaved_batches() < unsaved_batches_max;
        const bool is_urgent = gate().has_waiting() && gate().unsaved_batches() == 0;
        const Instant gathered = written_at_ + (is_urgent ? Duration{} : file_.settings.tick);
        return writes ? std::min(tick_due_, gathered) : tick_due_;
    }

    void step(Instant now) {
        tick_due_ = broker().on_tick(now);
        // Such a link is promised that its bookmark is saved too, so it is not polled meanwhile.
        if (quick_ == nullptr && gate().has_waiting()) return save();
        const bool is_wanted = gate().has_news() || now - written_at_ > unwritten_age_max;
        if (is_wanted && gate().unsaved_batches() < unsaved_batches_max) write(now);
    }

    void write(Instant now) {
        if (quick_ != nullptr) gate().note_next_number(quick_->next_number());
        books_.write(now);
        written_at_ = now;
    }

    void depart() {
        while (!gate().departures().empty()) {
            leaving_.swap(gate().departures());
            for (const auto& [request, expires] : leaving_) pass(request, expires);
            if (quick_ != nullptr) quick_->flush();
            leaving_.clear();
        }
    }

    // The save may have taken long, or the process may have been paused.
    void pass(const Request& request, std::uint32_t expires) {
        if (request.ask > Ask::amend) {
            if (state_ != State::down) send(request);
        } else if (state_ == State::up &&
                   !has_expired(expires, runtime::now(), file_.settings.lease_term)) {
            send(request);
        } else {
            book({.news = News::rejected, .id = request.id}, no_stop);
        }
    }

    void ask_around(Instant now) {
        asked_before_ =
            std::exchange(reference_due_, now + reference_interval) - reference_interval;
        for (const NodeId ledger : file_.replicas(0)) loop().send(ledger, reference_query());
        for (const NodeId other : file_.nodes(Role::exchange)) {
            if (((siblings_.adapters & ~retired_.value_or(0)) >> other.index & 1) != 0)
                loop().send(other, runtime::AdapterQuery{});
        }
        if (now >= greets_until_) return;
        for (const Role role : {Role::gateway, Role::ledger, Role::console}) {
            for (const NodeId peer : file_.nodes(role)) loop().send(peer, runtime::Ping{});
        }
    }

    void hear_of_retired(std::uint32_t exchanges) {
        exchanges |= retired_.value_or(0);
        if (std::exchange(retired_, exchanges) == exchanges) return;
        tell(broker::Siblings{siblings_.adapters & ~exchanges, siblings_.drop_copy,
                              /*lacks_retired=*/true});
    }

    void hear_of_reference(broker::ReferenceHeard heard) {
        if (heard != broker().reference_heard()) tell(heard);
    }

    // An edition that is too large for one turn of a leader has come in parts.
    void learn_large(const Amendments& whole) {
        const std::uint32_t known = broker().reference().edition();
        const auto next = amend(broker().reference(), whole);
        if (!next) return loop().reject_frame();
        if (next_cutoffs_ != broker().cutoffs()) tell(broker::CutoffsStated{next_cutoffs_});
        tell(broker::Learned{whole.additions, next->revised_since(known), whole.restated});
        if (has_books())
            log_.write(Severity::info, fmt::format("has fetched edition {} of the contracts",
                                                   broker().reference().edition()));
    }

    ShardQuery reference_query() {
        const Reference& known = broker().reference();
        return {
            .brief = 1, .with_additions = 1, .known = known.extent(), .edition = known.edition()};
    }

    Descriptor signals_;
    Descriptor watched_{epoll_create1(EPOLL_CLOEXEC)};
    config::ClusterFile file_;
    NodeId self_;
    broker::Siblings siblings_;  // By the cluster file.
    bool takes_spreads_;
    std::vector<int> passed_tags_;
    std::optional<std::uint32_t> retired_;
    std::set<NodeId> has_newer_names_;  // Gateways, until their next ping.
    broker::NameWait name_wait_;
    EditionFollower editions_;
    Cutoffs next_cutoffs_;  // They go with the edition that is being fetched.
    bool is_standby_ = file_.acts_as != self_;
    runtime::Log log_{node_name({is_standby_ ? Role::standby : Role::exchange, self_.index})};
    std::unique_ptr<directory::Member> member_;
    KeptBooks books_{file_, self_, is_standby_};
    FirstAdapter first_;
    bool is_open_ = false;
    std::atomic<bool> is_stopping_ = false;
    Link* link_ = nullptr;
    QuickLink* quick_ = nullptr;  // The same, if it is one.
    std::optional<broker::Mirror> mirror_;
    State state_ = State::down;
    std::vector<broker::Outgate::Departure> leaving_;
    runtime::OwnCore own_core_;
    bool is_readable_ = false;
    Instant ticked_at_;
    Instant polled_at_;
    Instant tick_due_;
    Instant written_at_;
    Instant reference_heard_at_;
    Instant reference_due_;
    Instant asked_before_;  // The last time but one. After a pause, an answer may be to that.
    Instant greets_until_;
    // Gateways approve on its last answer until then, whatever a successor may find.
    Instant relied_on_until_;
    Instant give_up_at_ = Instant::max();
};

Adapter::Adapter(const Options& options)
    : parts_(std::make_unique<Parts>(options, load_for(options))) {}
Adapter::~Adapter() = default;

void Adapter::run(Link& link) { parts_->run(link, nullptr); }
void Adapter::run(QuickLink& link) { parts_->run(link, &link); }
void Adapter::stop() { parts_->stop(); }
void Adapter::watch(int descriptor) { parts_->watch(descriptor); }
void Adapter::set_state(State state) { parts_->set_state(state); }
void Adapter::report(const Event& event) { parts_->report(event, no_stop); }
void Adapter::report(const Event& event, Price stop_price) { parts_->report(event, stop_price); }
void Adapter::suspect_loss() { parts_->tell(broker::LossSuspected{}); }
void Adapter::note_logout() { parts_->tell(broker::LoggedOut{}); }

std::int32_t Adapter::business_date() const {
    const Date date = parts_->has_books() ? parts_->broker().reference().date() : Date::unknown;
    std::string digits = date_text(date);
    std::erase(digits, '-');
    return date == Date::unknown ? 0 : parse_number<std::int32_t>(digits).value_or(0);
}

std::string Adapter::bookmark() const {
    return parts_->has_books() ? parts_->broker().bookmark() : "";
}
void Adapter::set_bookmark(std::string bookmark) {
    if (!parts_->has_books() || bookmark == parts_->broker().bookmark()) return;
    parts_->tell(broker::Bookmarked{std::move(bookmark)});
}
void Adapter::save() { parts_->save(); }
std::uint64_t Adapter::begin_save() {
    return parts_->has_books() ? parts_->gate().ask_for_batch() : UINT64_MAX;
}
bool Adapter::is_saved(std::uint64_t begun) const {
    return parts_->has_books() && begun <= parts_->gate().saved();
}

void Adapter::log(Level level, std::string_view text) {
    static_assert(raw(Level::alert) == raw(Severity::alert));
    parts_->log(static_cast<Severity>(level), text);
}

}  // namespace headroom::adapter
