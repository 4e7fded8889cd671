#include "venue/counter.h"

#include "protocol/day_start.h"
#include "protocol/kept_kill.h"

#include "protocol/arrears.h"
#include "protocol/fills_behind.h"
#include "protocol/own_connection.h"

namespace headroom::venue {
namespace {

constexpr Duration heartbeat_interval = 100ms;
constexpr std::uint64_t saved_magic = 0x4843'5845'5244'4548;  // "HEDREXCH"

class NoObserver final : public ExchangeObserver {
public:
    void on_event(Instant /*now*/, const Event& /*event*/) override {}
};

NoObserver no_observer;

}  // namespace

Counter::Counter(Host& host, const Settings& settings, ExchangeObserver* observer)
    : host_(host),
      settings_(settings),
      observer_(observer != nullptr ? *observer : no_observer),
      logins_(settings.topology),
      clearing_(host, settings.topology, observer_) {}

// A shard is added while some nodes still run without it, and must not cut its neighbours off.
bool Counter::knows(std::uint32_t shard) {
    if (shard >= shards_max) host_.reject_frame();
    return shard < settings_.topology.shards;
}

void Counter::on_message(Instant now, NodeId from, Frame frame) {
    host_.dispatch<OrderBatch>(frame, [&](const auto& batch) { on_orders(now, from, batch); });
    host_.dispatch<LabelledBatch>(frame, [&](const LabelledBatch& whole) {
        on_orders(now, from, whole.batch, whole.labels);
    });
    host_.dispatch<DropConfirm>(frame, [&](const DropConfirm& confirm) {
        if (!knows(confirm.shard)) return;
        clearing_.drop_copy(confirm.shard).on_confirm(now, from, confirm);
    });
    host_.dispatch<CloseLogin>(frame, [&](const auto& request) { on_close(now, request, false); });
    host_.dispatch<SumLogin>(frame, [&](const auto& sum) { on_close(now, sum.close, true); });
    host_.dispatch<SwitchAccounts>(frame, [&](const auto& message) { on_switch(message); });
    host_.dispatch<LoginSilent>(frame, [&](const auto& silent) { on_silent(now, silent.login); });
    host_.dispatch<DatedCancel>(frame, [&](const DatedCancel& dated) {
        on_cancel(now, dated.decided, {dated.cancel_type, dated.cancel});
    });
    host_.dispatch<ClockQuery>(frame, [&](ClockQuery query) {
        host_.send(from, ClockReading{query.shard, now});
    });
    host_.dispatch<OrdersQuery>(frame, [&](const OrdersQuery& query) {
        questions_.add({from, query});
        answer_questions(now);
    });
    host_.dispatch<ClosingOrdersQuery>(frame, [&](const ClosingOrdersQuery& asked) {
        questions_.add({from, asked.query, /*only_reduce_only=*/true});
        answer_questions(now);
    });
    host_.dispatch<CountedTraders>(frame, [&](const CountedTraders& counted) {
        if (!std::ranges::is_sorted(counted.traders)) return host_.reject_frame();
        clearing_.count_executions_of(counted.traders);
        host_.send(from, CountingTraders{counted.traders});
    });
    host_.dispatch<TraderQuery>(frame, [&](TraderQuery query) {
        host_.send(from, TraderView{orders().open_orders(query.trader)});
    });
    host_.dispatch<KilledQuery>(
        frame, [&](KilledQuery query) { host_.send(from, TraderView{orders_under(now, query)}); });
    host_.dispatch<ArrearsQuery>(frame, [&](ArrearsQuery query) {
        if (!knows(query.shard)) return;
        Arrears arrears{query.shard, clearing_.drop_copy(query.shard).is_level(now)};
        for (std::uint32_t place = 0; place < logins_.size(); ++place) {
            const Login& login = logins_[place];
            if ((login.session || login.open_orders != 0) && !login.answered(query.shard))
                arrears.logins.push_back(login.id);
        }
        host_.send(from, arrears);
    });
    host_.dispatch<CancelForDeficit>(frame, [&](const CancelForDeficit& cancel) {
        for (const Token& token : cancel.tokens) orders().cancel_for_deficit(now, token);
    });
    host_.dispatch<HeldPositions>(frame, [&](const HeldPositions& told) {
        if (!knows(told.shard)) return;
        orders().on_positions(now, told);
        orders().guard_reduce_only(now);
    });
    host_.dispatch<EditionInUse>(frame, [&](auto used) { orders().on_edition(used.edition); });
    host_.dispatch<CorrectionsInUse>(frame,
                                     [&](const auto& used) { orders().on_corrections(used); });
    host_.dispatch<DayStarts>(frame, [&](const DayStarts& day) {
        orders().end_days_before(now, day.date);
        host_.send(from, EarlierDaysEnded{day.date});
    });
    host_.dispatch<RestQuery>(frame, [&](const auto& query) { on_rest_query(now, from, query); });
    on_cancel(now, Instant::max(), frame);  // The books of earlier releases hold them undated.
}

void Counter::answer_questions(Instant now) {
    while (const auto asked = questions_.take(now)) {
        auto resting = orders().resting_of(now, asked->query.account, asked->only_reduce_only);
        questions_.spend(now, resting.passed_over);
        host_.send(asked->from, OrdersAnswer{asked->query, std::move(resting.orders)});
    }
}

std::uint64_t Counter::orders_under(Instant now, KilledQuery query) {
    if (query.account != any_account) return orders().resting_of(now, query.account).orders.size();
    std::uint64_t count = 0;
    for (std::uint32_t place = 0; place < logins_.size(); ++place) {
        if (gateway_of(logins_[place].id) == query.gateway) count += logins_[place].open_orders;
    }
    return count;
}

void Counter::flush(Instant now) {
    orders().guard_reduce_only(now);
    orders().end_broken_spreads(now);
    orders().continue_lists();
    logins_.flush(now, host_);
    clearing_.flush(now);
    warn_of_lag(now);
    answer_questions(now);
}

void Counter::warn_of_lag(Instant now) {
    FillsBehind behind;
    for (std::uint32_t shard = 0; shard < lags_.size(); ++shard) {
        const DropCopy& copy = clearing_.drop_copy(shard);
        const bool is_behind =
            lags_[shard].is_behind(now, copy.end() - copy.unconfirmed(), copy.end());
        behind.shards |= std::uint32_t{is_behind} << shard;
    }
    if (behind.shards == 0 || std::chrono::abs(now - warned_at_) < fills_behind_interval) return;
    warned_at_ = now;
    for (std::uint32_t place = 0; place < logins_.size(); ++place) {
        if (const auto& session = logins_[place].session) host_.send(session->peer, behind);
    }
}

bool Counter::has_backlog() const {
    return drop_backlog() > 0 || logins_.unconfirmed_reports() > 0 || questions_.any_waits();
}

Buffer Counter::encode(const Saved& saved) {
    Buffer bytes = wire::encode(std::pair{saved_magic, counter_version});
    wire::put(bytes, saved);
    return bytes;
}

Buffer Counter::save(Instant now) const {
    Saved saved{.amends = logins_.save_amends(),
                .ages = orders().save_ages(now),
                .former = orders().save_former(),
                .positions = orders().save_positions(now),
                .traders = orders().save_traders(),
                .counted_traders = clearing_.counted_traders(),
                .logins = logins_.save(),
                .clearing = clearing_.save(),
                .market = orders().save(now),
                .moved = clearing_.placement().rows()};
    saved.handlings = orders().save_handlings(saved.market);
    orders().finish_lists_in(saved.clearing);
    return encode(saved);
}

std::size_t Counter::saved_bytes_min() const {
    return orders().open_orders() * sizeof(OpenOrder) + drop_backlog() * sizeof(DropEvent);
}

std::uint64_t Counter::drop_copy_end(std::uint32_t shard) {
    return shard < settings_.topology.shards ? clearing_.drop_copy(shard).end() : 0;
}

std::set<Incarnation> Counter::logins() {
    std::set<Incarnation> all;
    for (std::uint32_t place = 0; place < logins_.size(); ++place) all.insert(logins_[place].id);
    return all;
}

Result<> Counter::restore(Instant now, Bytes bytes) {
    std::pair<std::uint64_t, std::uint32_t> format;
    if (!wire::take(bytes, format) || format.first != saved_magic) {
        return failure("this is not an exchange's saved state");
    }
    if (format.second < 1 || format.second > counter_version) {
        return failure("the exchange's saved state has version {}, but this program reads {}",
                       format.second, counter_version);
    }
    Saved saved;
    const auto take = [&](std::uint32_t since, auto& part) {
        return format.second < since || wire::take(bytes, part, layout_of(format.second));
    };
    const bool whole = take(2, saved.amends) && take(3, saved.handlings) && take(4, saved.ages) &&
                       take(5, saved.former) && take(6, saved.positions) &&
                       take(7, saved.traders) && take(7, saved.counted_traders) &&
                       take(1, saved.logins) && take(1, saved.clearing) && take(1, saved.market) &&
                       (bytes.empty() || take(9, saved.moved)) && bytes.empty();
    if (!whole) return failure("the exchange's saved state is damaged");
    if (const std::size_t shards = saved.clearing.drop_copies.size();
        shards > settings_.topology.shards || shards < settings_.topology.founding_shards()) {
        return failure("the exchange's saved state has {} shards, but the cluster has {}",
                       saved.clearing.drop_copies.size(), settings_.topology.shards);
    }
    saved.amends.resize(saved.logins.size());
    for (std::size_t place = 0; place < saved.amends.size(); ++place) {
        logins_.restore(now, saved.logins[place], saved.amends[place]);
    }
    clearing_.restore(saved.clearing);
    clearing_.place(saved.moved);
    clearing_.count_executions_of(std::move(saved.counted_traders));
    if (format.second <= 3) orders().sum_all_orders_alike();
    if (format.second <= 6) orders().sum_without_marks();
    const bool has_booted = std::ranges::any_of(
        saved.positions, [&](const KnownPositions::Saved& each) { return each.read_at > now; });
    if (has_booted && format.second >= 8 && trades_only_while_it_runs()) {
        orders().inherit_positions(now, saved.positions, /*rest=*/{});
    } else {
        orders().restore_positions(now, saved.positions, /*outlast_silence=*/format.second >= 8);
    }
    if (orders().restore(now, saved.market, saved.handlings, saved.ages) &&
        orders().restore_former(saved.former) && orders().restore_traders(saved.traders)) {
        return {};
    }
    return failure("the exchange's saved state has orders of unknown accounts or logins");
}

std::uint64_t Counter::drop_backlog() const {
    return clearing_.backlog() + orders().loose_ends() + orders().unlisted();
}

void Counter::on_orders(Instant now, NodeId from, const OrderBatch& batch,
                        std::span<const PlacedLabels> labels) {
    const auto is_known = [this](const OrderRequest& each) {
        return each.kind <= RequestKind::mass_cancel || each.kind == own::Word::kind ||
               orders().follows(each.kind);
    };
    if (batch.login == Incarnation{} ||
        !std::all_of(batch.requests.begin(), batch.requests.end(), is_known)) {
        return host_.reject_frame();
    }
    Login& login = logins_.named(batch.login);
    if (!login.session) return say_closed(from, login);
    Session& session = *login.session;
    session.peer = from;
    session.heard_at = now;
    session.is_presumed_lost = false;
    session.reports.confirm(now, batch.reports_wanted);
    if (!batch.requests.empty() || now - session.answered_at >= heartbeat_interval) {
        session.owes_answer = true;
    }
    for (const OrderRequest& request :
         fresh_part(login.requests_wanted, batch.first, batch.requests)) {
        const auto own =
            std::ranges::lower_bound(labels, login.requests_wanted, {}, &PlacedLabels::place);
        const bool has_own = own != labels.end() && own->place == login.requests_wanted;
        orders().on_request(now, login, request, batch.handling_at(login.requests_wanted),
                            has_own ? own->packed : std::string_view());
        ++login.requests_wanted;
    }
    orders().guard_reduce_only(now);
}

void Counter::on_switch(const SwitchAccounts& message) {
    const auto is_sound = [&](const Placed& row) {
        return row.shard == message.receiver && row.account == without_generation(row.account);
    };
    if (std::max(message.giver, message.receiver) >= settings_.topology.shards ||
        !std::ranges::all_of(message.rows, is_sound))
        return host_.reject_frame();
    clearing_.on_switch(message);
    orders().on_moves();
}

void Counter::on_close(Instant now, const CloseLogin& request, bool with_sums) {
    if (!knows(request.shard)) return;
    Login& login = logins_.named(request.login);
    const bool is_counted = request.saved_serial != CloseLogin::uncounted;
    if (login.answered(request.shard))
        return is_counted ? orders().list_again(login, request.shard) : void();
    if (!is_counted && login.open_orders + login.recent->size() != 0) return;
    if (login.session) orders().cancel_on_disconnect(now, login);
    if (!orders().may_close(login)) return;
    if (login.session) {
        before_closing(now, login);
        observer_.on_event(now,
                           {.token = {.incarnation = login.id}, .kind = EventKind::login_closed});
        say_closed(login.session->peer, login);
    }
    if (request.saved_serial < login.recent->forgotten_serial()) {
        host_.log(
            Severity::alert,
            fmt::format("login {:x} saved only up to serial {}, but its orders up to {} "
                        "are forgotten",
                        raw(login.id), request.saved_serial, login.recent->forgotten_serial()));
    }
    if (is_counted) orders().list_orders(login, request, with_sums);
    logins_.close(login, request.shard);
}

void Counter::say_closed(NodeId to, const Login& login) {
    host_.send(to, ReportBatch{login.id, 1, login.requests_wanted});
}

void Counter::on_silent(Instant now, Incarnation id) {
    const Login* login = logins_.find(id);
    if (login == nullptr || !login->session) return;
    Session& session = *login->session;
    if (session.is_presumed_lost || now - session.heard_at < order_age_max(settings_)) return;
    session.is_presumed_lost = true;
    orders().cancel_on_disconnect(now, *login);
}

void Counter::on_cancel(Instant now, Instant decided, Frame frame) {
    host_.dispatch<MassCancel>(frame, [&](const MassCancel& request) {
        for (const AccountCancel& account : request.accounts) {
            orders().cancel_account(now, decided, account, CancelCause::kill_switch);
        }
        for (const std::uint32_t gateway : request.gateways) cancel_gateway(now, decided, gateway);
    });
    host_.dispatch<TraderCancel>(frame, [&](const TraderCancel& request) {
        for (const TraderKey trader : request.traders) orders().cancel_trader(now, decided, trader);
    });
    host_.dispatch<DeficitCancel>(frame, [&](const DeficitCancel& request) {
        orders().cancel_account(now, decided, request.cancel, CancelCause::deficit, request.spared);
    });
    host_.dispatch<TrimReduceOnly>(frame, [&](const TrimReduceOnly& trim) {
        for (const Closable& limit : trim.limits) orders().trim_reduce_only(now, decided, limit);
    });
}

void Counter::on_rest_query(Instant now, NodeId from, const RestQuery& query) {
    const std::uint64_t kept = orders().keep_lasting(now, query.ending);
    RestAnswer answer{query.id, orders().open_orders() - kept + drop_backlog(), doubt(),
                      orders().day_orders()};
    if (!answer.cause.empty()) {
        ++answer.unsettled;
    } else if (answer.unsettled != 0) {
        answer.cause = "still has open orders or fills on their way";
    }
    host_.send(from, answer);
}

// Of every gateway, if none is given.
void Counter::cancel_gateway(Instant now, Instant decided, std::optional<std::uint32_t> gateway) {
    for (std::uint32_t place = 0; place < logins_.size(); ++place) {
        const Login& login = logins_[place];
        if (gateway && gateway != MassCancel::any_gateway && gateway != gateway_of(login.id))
            continue;
        orders().cancel_login(now, decided, login,
                              gateway ? CancelCause::kill_switch : CancelCause::exchange_control);
    }
}

void Counter::on_control(Instant now, NodeId from, const ExchangeControl& control) {
    if (control.action == ExchangeAction::cancel_all)
        cancel_gateway(now, Instant::max(), std::nullopt);
    ExchangeView view{
        control.id,     orders().orders_received(),   orders().open_orders(), clearing_.fills(),
        drop_backlog(), logins_.unconfirmed_reports()};
    if (control.with_net_fills != 0) view.net_fills = clearing_.net_fills();
    view.cancels_waiting = orders().cancels_waiting();
    host_.send(from, view);
}

}  // namespace headroom::venue
