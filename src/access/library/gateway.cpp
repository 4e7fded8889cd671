// headroom::Gateway: the gateway's core on a real clock, ring and event loop.
#include "headroom/gateway.h"

#include <pthread.h>

#include <bitset>
#include <future>
#include <stdexcept>
#include <thread>

#include "base/or_throw.h"
#include "config/founding.h"
#include "config/terms.h"
#include "csv/reference_files.h"
#include "directory/member.h"
#include "gateway/core.h"
#include "library/agent.h"
#include "library/option_chains.h"
#include "library/orphans.h"
#include "library/ring_file.h"
#include "model/own.h"
#include "protocol/home.h"
#include "protocol/labels.h"
#include "protocol/passed_fields.h"
#include "protocol/trader_name.h"
#include "runtime/clock.h"
#include "runtime/datagrams.h"
#include "runtime/huge_heap.h"
#include "runtime/standard_streams.h"

namespace headroom {
namespace {

constexpr Duration last_save_wait = 1s;
// For small objects, and for the buffers that grow in a shock. A small ring means little traffic.
constexpr std::size_t heap_bytes_per_record = 48;

// A forked child shares the ring, but has a copy of the budget and of the check's place in it.
std::atomic<std::uint32_t> forks{0};

std::uint32_t watch_forks() {
    static const int error = pthread_atfork(nullptr, nullptr, [] { ++forks; });
    if (error != 0) throw std::system_error(error, std::generic_category(), "pthread_atfork");
    return forks.load();
}

template <class Condition>
bool wait_until(Duration timeout, Condition&& holds) {
    const Instant deadline = after(runtime::now(), timeout);
    while (!holds() && runtime::now() < deadline) std::this_thread::sleep_for(1ms);
    return holds();
}

config::ClusterFile load_for(const GatewayOptions& options) {
    runtime::fill_standard_streams();
    config::ClusterFile file = or_throw(config::load(options.cluster_file));
    if (options.index >= file.settings.topology.gateways) {
        throw std::runtime_error(
            fmt::format("{} has no gateway {}", options.cluster_file, options.index));
    }
    if (options.shadow != file.settings.shadow) {
        throw std::runtime_error(fmt::format(
            "{} is of {}", options.cluster_file,
            options.shadow ? "a live cluster, which would trade the copies of a shadow gateway"
                           : "a shadow cluster, which sends no order on; open it with `shadow`"));
    }
    file.acts_as = NodeId{Role::gateway, options.index};
    const auto fits =
        config::check_reference(file).and_then([&] { return config::check_welcome(file); });
    if (!fits) throw std::runtime_error(fits.error());
    return file;
}

std::optional<std::uint32_t> exchange_in(const gateway::Board& board, InstrumentId instrument) {
    if (index_of(instrument) >= board.instrument_count.load()) return std::nullopt;
    const std::uint32_t exchange = board.exchange_of(instrument);
    const bool is_listed = board.instruments[index_of(instrument)].is_for(instrument);
    return is_listed ? std::optional(exchange) : std::nullopt;
}

using Homes = std::map<std::string, std::uint32_t, std::less<>>;

Homes chosen_homes(const config::ClusterFile& file) {
    Homes homes;
    for (const NodeId gateway : file.nodes(Role::gateway)) {
        const auto own = file.placements.find(node_name(gateway));
        if (own == file.placements.end()) continue;
        for (const std::string& account : own->second.home_of) homes[account] = gateway.index;
    }
    return homes;
}

}  // namespace

struct Gateway::Parts {
    Parts(const GatewayOptions& options, const config::ClusterFile& file, Reference founding,
          runtime::HugeHeap heap)
        : heap(std::move(heap)),
          cluster_file(file),
          ring_file(or_throw(library::RingFile::open(file.gateway_ring_folder(options.index),
                                                     file.settings.ring_records))),
          ring(or_throw(gateway::Ring::attach(ring_file.memory()))),
          member(or_throw(directory::Member::join(file, {Role::gateway, options.index}))),
          datagrams(or_throw(member->loop().open_datagrams())),
          core(member->loop(), member->settings(), std::move(founding), ring, runtime::now,
               {.index = options.index,
                .own_exchange_connection = options.own_exchange_connection,
                .deliver_reports = options.deliver_reports,
                .shares_timers = true,
                .model = &model::model_of(file.risk_model),
                .courier = datagrams.get()}),
          reference(core.reference()) {}

    ~Parts() {
        wait_until(last_save_wait, [&] {
            return ring.tail() == ring.head() && core.routed_serial() == ring.head();
        });
        agent.reset();
        core.bequeath_cancels();
    }

    [[nodiscard]] bool is_forked() const {
        return forks.load(std::memory_order_relaxed) != forks_at_start;
    }
    [[nodiscard]] bool label(const gateway::RingRecord& about, Labels labels) {
        auto fields = arrange(labels.fields);
        if (!fields) return false;
        labels.fields = std::move(*fields);
        if (!labels.trader.empty()) {
            labels.trader = trader_name(labels.trader);
            core.logins().note_trader(trader_key(labels.trader));
        }
        return !is_forked() && core.checker().label(about, pack(labels));
    }

    // It is good until the next call.
    const Reference& latest_reference() {
        if (core.is_latest(*reference)) return *reference;
        reference = core.reference();
        ++names_version;
        return *reference;
    }

    // Until a shard has given a lease, names are the founding's, and may have changed hands since.
    void await_names() {
        const auto has_heard_all = [this] {
            for (std::size_t shard = 0; shard < unheard.size(); ++shard) {
                if (!core.board().is_in_use(shard) ||
                    core.board().shards[shard].lease_until.load() != Instant{})
                    unheard.reset(shard);
            }
            return unheard.none();
        };
        if (unheard.any()) wait_until(std::exchange(names_wait, {}), has_heard_all);
    }

    const std::uint32_t forks_at_start = watch_forks();
    const runtime::HugeHeap heap;
    const config::ClusterFile cluster_file;
    const Homes homes = chosen_homes(cluster_file);
    library::RingFile ring_file;
    gateway::Ring ring;
    std::unique_ptr<directory::Member> member;
    std::unique_ptr<runtime::Datagrams> datagrams;
    gateway::Core core;
    std::shared_ptr<const Reference> reference;
    std::bitset<shards_max> unheard = std::bitset<shards_max>().set();
    std::uint64_t names_version = 0;
    Duration names_wait = 30s;
    library::OptionChains options_by_terms;
    std::unique_ptr<library::Orphans> orphans;
    std::optional<library::Agent> agent;
};

// The parts are made on a thread of their own, whose heap then goes to the agent's.
Gateway::Gateway(const GatewayOptions& options) {
    const config::ClusterFile file = load_for(options);
    Reference founding = or_throw(config::founding_reference(file, config::Positions::unneeded));
    const auto make_parts = [&] {
        runtime::HugeHeap heap(heap_bytes_per_record *
                               std::min(file.settings.ring_records, 1U << 19));
        return std::make_unique<Parts>(options, file, std::move(founding), std::move(heap));
    };
    parts_ = std::async(std::launch::async, make_parts).get();
    parts_->agent.emplace(parts_->member->loop(), parts_->core, parts_->member->settings());
}
Gateway::~Gateway() {
    if (parts_->is_forked()) std::ignore = parts_.release();  // They are the parent's to end.
}

void Gateway::spin_agent(std::optional<int> cpu) {
    if (parts_->is_forked()) return;
    if (const auto spins = parts_->agent->spin(cpu); !spins)
        throw std::runtime_error(spins.error());
}

bool Gateway::ready() const {
    return !parts_->is_forked() && parts_->core.board().ready(runtime::now());
}
bool Gateway::is_revoked() const { return parts_->member->loop().is_revoked(); }
bool Gateway::has_leases() const {
    const gateway::Board& board = parts_->core.board();
    return !parts_->is_forked() && board.exchanges_tried.load() && board.has_leases(runtime::now());
}
bool Gateway::wait_until_ready(Duration timeout) const {
    return wait_until(timeout, [this] { return ready(); });
}
Incarnation Gateway::incarnation() const { return parts_->core.board().incarnation.load(); }

std::uint64_t Gateway::names_version() {
    parts_->latest_reference();
    return parts_->names_version;
}
void Gateway::look_up_at_once() { parts_->unheard.reset(); }
std::optional<AccountId> Gateway::find_account(std::string_view name) {
    parts_->await_names();
    const Reference& reference = parts_->latest_reference();
    const auto place = reference.find_account(name);
    if (!place || parts_->unheard[parts_->core.board().shard_of(*place)] ||
        parts_->core.board().has_left(reference.full_id_at(*place)))
        return std::nullopt;
    return reference.full_id_at(*place);
}
std::optional<InstrumentId> Gateway::find_instrument(std::string_view symbol) {
    parts_->await_names();
    if (parts_->unheard.count() >= parts_->core.board().topology.founding_shards())
        return std::nullopt;
    return parts_->latest_reference().find_instrument(symbol);
}
std::string_view Gateway::desk_of(AccountId account) {
    const Reference& reference = parts_->latest_reference();
    if (!reference.is_current(account)) return {};
    return reference.desk_of(without_generation(account));
}
std::string_view Gateway::name_of(AccountId account) {
    const Reference& reference = parts_->latest_reference();
    const AccountId place = without_generation(account);
    if (raw(place) >= reference.extent().accounts) return {};
    return reference.account_name(place);
}
std::string_view Gateway::symbol_of(InstrumentId instrument) {
    const Reference& reference = parts_->latest_reference();
    if (!reference.is_listed(instrument)) return {};
    return reference.symbol(instrument);
}
std::optional<std::uint32_t> Gateway::home_of(AccountId account) {
    const Reference& reference = parts_->latest_reference();
    if (!reference.is_current(account)) return std::nullopt;
    const AccountId place = without_generation(account);
    const Homes& homes = parts_->homes;
    const auto chosen = homes.empty() ? homes.end() : homes.find(reference.account_name(place));
    if (chosen != homes.end()) return chosen->second;
    return usual_home(place, parts_->cluster_file.settings.topology.gateways);
}
std::string_view Gateway::kind_of(InstrumentId instrument) {
    const Reference& reference = parts_->latest_reference();
    if (!reference.is_listed(instrument)) return {};
    return csv::word_for(reference.contract(instrument).kind);
}
double Gateway::multiplier_of(InstrumentId instrument) {
    const Reference& reference = parts_->latest_reference();
    return reference.is_listed(instrument) ? reference.contract(instrument).multiplier : 0;
}
std::vector<ListedOption> Gateway::find_options(InstrumentId underlying, Price strike) {
    return parts_->options_by_terms.find(parts_->core.reference(), underlying, strike);
}
std::optional<std::chrono::sys_days> Gateway::business_date() {
    const Date date = parts_->core.reference()->date();
    return date == Date::unknown ? std::nullopt : std::optional(day_of(date));
}

std::optional<Connection> Gateway::open_connection() {
    return parts_->core.checker().open_connection();
}
void Gateway::close_connection(Connection connection) {
    parts_->core.checker().close_connection(connection);
}
void Gateway::list_logins(std::vector<std::string> logins) {
    parts_->core.logins().set(std::move(logins));
}

bool Gateway::is_killed(std::string_view login) const {
    return parts_->core.checker().is_killed(login);
}

bool Gateway::knows_kills() const { return parts_->core.board().traders.is_told(); }
void Gateway::review_waiting(std::function<Reason(const Order&)> review) {
    parts_->core.checker().review_waiting(std::move(review));
}
std::optional<VenueId> Gateway::find_venue(std::string_view name) const {
    return parts_->core.board().venue_names.find(name);
}

std::optional<std::uint32_t> Gateway::exchange_of(InstrumentId instrument) const {
    return exchange_in(parts_->core.board(), instrument);
}

Reason Gateway::stop_of(std::uint64_t trader, AccountId account) const {
    const std::uint32_t shard = parts_->core.board().shard_of(without_generation(account));
    const auto word = parts_->core.board().traders.word_on(TraderKey{trader}, shard);
    if (word.is_killed) return Reason::kill_switch;
    return word.is_latched ? Reason::execution_limit : Reason::none;
}
std::uint64_t Gateway::key_of_trader(std::string_view name) {
    return raw(trader_key(trader_name(name)));
}

bool Gateway::label(const OrderId& id, const Labels& labels) {
    return parts_->label({.incarnation = id.connection.incarnation,
                          .sequence = id.sequence,
                          .connection = id.connection.number,
                          .entry = gateway::Entry::labels},
                         labels);
}
bool Gateway::label_cancel(const Token& token, const Labels& labels) {
    return parts_->label({.incarnation = token.incarnation,
                          .sequence = token.serial,
                          .entry = gateway::Entry::cancel_labels},
                         labels);
}
bool Gateway::label_cancel_all(AccountId account, InstrumentId instrument, const Labels& labels) {
    return parts_->label({.incarnation = incarnation(),
                          .account = account,
                          .instrument = instrument,
                          .entry = gateway::Entry::cancel_labels},
                         labels);
}
bool Gateway::can_record() { return !parts_->is_forked() && parts_->core.checker().can_record(); }
bool Gateway::record_denial(const Order& order, Reason reason, const Labels& labels, Duration age) {
    if (reason == Reason::none || order.id.sequence == 0) {
        throw std::invalid_argument("a denial needs a reason, and an id with a sequence");
    }
    return !parts_->is_forked() &&
           parts_->core.checker().record_denial(order, reason, runtime::now() - age, pack(labels));
}
Answer Gateway::check(const Order& order) {
    return parts_->is_forked() ? Answer{} : parts_->core.checker().check(order);
}
Answer Gateway::check(const Order& amend, const Standing& replaced) {
    return parts_->is_forked() ? Answer{} : parts_->core.checker().check(amend, replaced);
}
std::optional<Answer> Gateway::submit(const Order& order, Duration patience) {
    return submit(order, patience, {});
}
std::optional<Answer> Gateway::submit(const Order& amend, Duration patience,
                                      const Standing& replaced) {
    if (parts_->is_forked()) return Answer{};
    return parts_->core.checker().submit(amend, patience, replaced);
}
void Gateway::expect(const Order& order) const { parts_->core.checker().expect(order); }
bool Gateway::send_through(const OrderId& last) {
    return !parts_->is_forked() && parts_->core.checker().send_through(last);
}
bool Gateway::send_ahead(const OrderId& id) {
    return !parts_->is_forked() && parts_->core.checker().send_through(id, /*alone=*/true);
}
std::uint64_t Gateway::requests_made() const { return parts_->ring.head(); }
std::uint64_t Gateway::requests_passed() const { return parts_->core.passed_serial(); }
bool Gateway::cancel(const Token& token, AccountId account) {
    return !parts_->is_forked() && parts_->core.checker().cancel(token, account);
}
std::string Gateway::limit_named(const Order& order, const Answer& answer) const {
    return parts_->core.checker().limit_named(order, answer);
}

void Gateway::set_credit_patience(Duration patience) {
    parts_->core.checker().set_credit_patience(std::min<Duration>(patience, 1h));
}

std::optional<Money> Gateway::room_left(const Order& order, const Answer& answer) const {
    return parts_->core.checker().room_left(order, answer);
}
std::optional<Token> Gateway::cancel_all(AccountId account, InstrumentId instrument) {
    if (parts_->is_forked()) return std::nullopt;
    return parts_->core.checker().cancel_all(account, instrument);
}
bool Gateway::report(const Report& report) {
    return !parts_->is_forked() && parts_->core.checker().report(report);
}
void Gateway::follow(const Order& order, const Answer& answer, std::span<const Report> heard) {
    if (parts_->is_forked()) return;
    if (!parts_->orphans)
        parts_->orphans = std::make_unique<library::Orphans>(
            parts_->cluster_file, std::bind_front(&exchange_in, std::cref(parts_->core.board())));
    parts_->orphans->follow(order, answer, heard);
}
std::size_t Gateway::poll(Listener& listener) {
    if (parts_->is_forked()) return 0;
    gateway::Checker& checker = parts_->core.checker();
    return parts_->orphans ? parts_->orphans->poll(checker, incarnation(), listener)
                           : checker.poll(listener);
}

}  // namespace headroom
