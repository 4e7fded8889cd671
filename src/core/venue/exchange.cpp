#include "venue/exchange.h"

#include <set>

#include "model/run.h"
#include "prices/client.h"
#include "venue/market.h"

namespace headroom::venue {
namespace {

constexpr Duration heartbeat_interval = 100ms;
constexpr std::uint64_t saved_magic = 0x4843'5845'5244'4548;  // "HEDREXCH"
// Two lists come first: the amends, since version 2, and the handlings, since version 3.
constexpr std::uint32_t saved_version = 3;

// A killed exchange replays the messages that it stored, and release 0.1's end sooner. Zeros do for
// what they lack.
std::size_t bytes_lacking(Frame frame) {
    const std::size_t size = frame.body.size();
    if (frame.type == ExchangeControl::type && size == offsetof(ExchangeControl, overtrading)) {
        return sizeof(Overtrading);
    }
    Bytes rest = frame.body;
    std::array<std::uint64_t, 3> numbers{};
    std::uint32_t requests = 0;
    const bool is_batch =
        frame.type == OrderBatch::type && wire::take(rest, numbers) && wire::take(rest, requests);
    return is_batch && rest.size() == requests * sizeof(OrderRequest) ? sizeof requests : 0;
}

struct SavedExchange {
    std::vector<Logins::Saved> logins;
    Clearing::Saved clearing;
    Market::Saved market;
};

class NoObserver final : public ExchangeObserver {
public:
    void on_event(Instant /*now*/, const Event& /*event*/) override {}
};

// Those of instruments added while trading are unknown until they tick.
std::vector<Price> opening_prices(const Settings& settings, const Reference& reference) {
    std::vector<Price> prices = reference.opening_prices();
    prices.resize(prices.size() + settings.additions_max, market_price);
    return prices;
}

class SimulatedExchange final : public Exchange {
public:
    SimulatedExchange(Host& host, const Settings& settings, const Reference& reference,
                      ExchangeObserver* observer, const Mischief& mischief)
        : host_(host),
          settings_(settings),
          observer_(observer ? *observer : no_observer_),
          prices_(host, settings, opening_prices(settings, reference)),
          logins_(settings.topology),
          clearing_(host, settings.topology, observer_),
          market_(settings, reference.accounts().size() + settings.additions_max, logins_,
                  clearing_, observer_, [this](InstrumentId id) { return latest_price(id); }) {
        for (const Instrument& each : reference.instruments()) contracts_.push_back(each.contract);
        clearing_.set_mischief(mischief);
    }

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (prices_.on_message(now, from, frame)) return;
        const auto on_ping = [&](ExchangePing ping) { host_.send(from, ExchangePong{ping, now}); };
        if (host_.dispatch<ExchangePing>(frame, on_ping)) return;
        has_news_ = true;
        Buffer lengthened;
        if (const std::size_t lacking = bytes_lacking(frame)) {
            lengthened.assign(frame.body.begin(), frame.body.end());
            lengthened.resize(frame.body.size() + lacking);
            frame.body = lengthened;
        }
        host_.dispatch<OrderBatch>(frame, [&](const auto& batch) { on_orders(now, from, batch); });
        host_.dispatch<DropConfirm>(frame, [&](const DropConfirm& confirm) {
            if (confirm.shard >= settings_.topology.shards) return host_.reject_frame();
            clearing_.drop_copy(confirm.shard).on_confirm(now, from, confirm);
        });
        host_.dispatch<CloseLogin>(frame,
                                   [&](const auto& request) { on_close(now, request, false); });
        host_.dispatch<SumLogin>(frame, [&](const auto& sum) { on_close(now, sum.close, true); });
        host_.dispatch<OutsideTrade>(frame,
                                     [&](const auto& trade) { on_outside(now, from, trade); });
        host_.dispatch<MassCancel>(frame, [&](const auto& request) { on_cancel(now, request); });
        host_.dispatch<DeficitCancel>(frame, [&](const DeficitCancel& request) {
            market_.cancel_account(now, request.cancel, request.spared);
        });
        host_.dispatch<TrimReduceOnly>(frame, [&](const TrimReduceOnly& trim) {
            for (const Closable& limit : trim.limits) market_.trim_reduce_only(now, limit);
        });
        host_.dispatch<RestQuery>(frame, [&](const RestQuery& query) {
            const std::uint64_t kept = market_.keep_lasting(now, query.ending);
            host_.send(from, RestAnswer{query.id, market_.open_orders() - kept + drop_backlog()});
        });
        host_.dispatch<ExchangeControl>(frame,
                                        [&](const auto& ask) { on_control(now, from, ask); });
    }

    Instant on_tick(Instant now) override {
        const Instant next_ping = prices_.on_tick(now);
        if (now >= flush_at_) {
            // After a restart it has the opening prices, which must trigger nothing.
            if (now < prices_.fresh_until()) market_.trigger_stops(now);
            market_.advance(now);
            market_.continue_lists();
            logins_.flush(now, host_);
            clearing_.flush(now);
            flush_at_ = now + std::max(2 * settings_.tick, settings_.gateway_tick());
            has_news_ = false;
        }
        // Whatever is unconfirmed may be waiting for its turn, or to be sent again.
        if (has_news_ || drop_backlog() > 0 || logins_.unconfirmed_reports() > 0) {
            return std::min(next_ping, flush_at_);
        }
        return std::min(next_ping, std::max(flush_at_, market_.next_due(next_ping)));
    }

    [[nodiscard]] Buffer save(Instant now) const override {
        Buffer bytes = wire::encode(std::pair{saved_magic, saved_version});
        wire::put(bytes, logins_.save_amends());
        SavedExchange saved{logins_.save(), clearing_.save(), market_.save(now)};
        market_.finish_lists_in(saved.clearing);
        wire::put(bytes, market_.save_handlings(saved.market));
        wire::put(bytes, saved);
        return bytes;
    }

    [[nodiscard]] std::size_t saved_bytes_min() const override {
        return market_.open_orders() * sizeof(OpenOrder) + drop_backlog() * sizeof(DropEvent);
    }

    Result<> restore(Instant now, Bytes bytes) override {
        std::pair<std::uint64_t, std::uint32_t> format;
        if (!wire::take(bytes, format) || format.first != saved_magic) {
            return failure("this is not an exchange's saved state");
        }
        if (format.second < 1 || format.second > saved_version) {
            return failure("the exchange's saved state has version {}, but this program reads {}",
                           format.second, saved_version);
        }
        std::vector<RecentOrders::Amends> amends;
        std::vector<Handled> handlings;
        const bool whole = (format.second < 2 || wire::take(bytes, amends)) &&
                           (format.second < 3 || wire::take(bytes, handlings));
        const auto saved = wire::decode<SavedExchange>(bytes);
        if (!whole || !saved) return failure("the exchange's saved state is damaged");
        if (saved->clearing.drop_copies.size() != settings_.topology.shards) {
            return failure("the exchange's saved state has {} shards, but the cluster has {}",
                           saved->clearing.drop_copies.size(), settings_.topology.shards);
        }
        amends.resize(saved->logins.size());
        for (std::size_t place = 0; place < amends.size(); ++place) {
            logins_.restore(now, saved->logins[place], amends[place]);
        }
        clearing_.restore(saved->clearing);
        if (market_.restore(now, saved->market, handlings)) return {};
        return failure("the exchange's saved state has orders of unknown accounts or logins");
    }

private:
    [[nodiscard]] std::uint64_t drop_backlog() const {
        return clearing_.backlog() + market_.extra_fills_due() + market_.unlisted();
    }

    void on_orders(Instant now, NodeId from, const OrderBatch& batch) {
        const auto is_known = [](const OrderRequest& each) {
            return each.kind <= RequestKind::mass_cancel;
        };
        if (batch.login == Incarnation{} ||
            !std::all_of(batch.requests.begin(), batch.requests.end(), is_known)) {
            return host_.reject_frame();
        }
        Login& login = logins_.named(batch.login);
        if (!login.session) return say_closed(from, login);
        Session& session = *login.session;
        session.peer = from;
        session.reports.confirm(now, batch.reports_wanted);
        if (!batch.requests.empty() || now - session.answered_at >= heartbeat_interval) {
            session.owes_answer = true;
        }
        for (const OrderRequest& request :
             fresh_part(login.requests_wanted, batch.first, batch.requests)) {
            market_.on_request(now, login, request, batch.handling_at(login.requests_wanted));
            ++login.requests_wanted;
        }
    }

    void on_close(Instant now, const CloseLogin& request, bool with_sums) {
        if (request.shard >= settings_.topology.shards) return host_.reject_frame();
        Login& login = logins_.named(request.login);
        if (login.answered(request.shard)) return;
        if (login.session) {
            market_.cancel_on_disconnect(now, login);
            observer_.on_event(
                now, {.token = {.incarnation = login.id}, .kind = EventKind::login_closed});
            say_closed(login.session->peer, login);
        }
        if (request.saved_serial < login.recent->forgotten_serial()) {
            host_.log(
                Severity::alert,
                fmt::format("login {:x} saved only up to serial {}, but its orders up to {} "
                            "are forgotten",
                            raw(login.id), request.saved_serial, login.recent->forgotten_serial()));
        }
        market_.list_orders(login, request, with_sums);
        logins_.close(login, request.shard);
    }

    void on_outside(Instant now, NodeId from, const OutsideTrade& trade) {
        if (trade.quantity <= 0 || trade.side > Side::sell) return host_.reject_frame();
        if (outside_trades_.insert(trade.id).second) {
            clearing_.on_fill(now, {.price = trade.price,
                                    .account = trade.account,
                                    .instrument = trade.instrument,
                                    .quantity = trade.quantity,
                                    .side = trade.side});
        }
        on_control(now, from, {.id = trade.id});
    }

    void say_closed(NodeId to, const Login& login) {
        host_.send(to, ReportBatch{login.id, 1, login.requests_wanted});
    }

    void on_cancel(Instant now, const MassCancel& request) {
        for (const AccountCancel& account : request.accounts) market_.cancel_account(now, account);
        for (const std::uint32_t gateway : request.gateways) cancel_gateway(now, gateway);
    }

    // Of every gateway, if none is given.
    void cancel_gateway(Instant now, std::optional<std::uint32_t> gateway) {
        for (std::uint32_t place = 0; place < logins_.size(); ++place) {
            const Login& login = logins_[place];
            if (!gateway || gateway == gateway_of(login.id)) market_.cancel_login(now, login);
        }
    }

    void on_control(Instant now, NodeId from, const ExchangeControl& control) {
        switch (control.action) {
            case ExchangeAction::query:
                break;
            case ExchangeAction::cancel_all:
                cancel_gateway(now, std::nullopt);
                break;
            case ExchangeAction::set_mischief:
                clearing_.set_mischief(control.mischief);
                market_.set_overtrading(control.overtrading);
                break;
            case ExchangeAction::stall_fills:
                clearing_.stall_until(now + control.stall);
                break;
            default:
                return host_.reject_frame();
        }
        ExchangeView view{
            control.id,     market_.orders_received(),    market_.open_orders(), clearing_.fills(),
            drop_backlog(), logins_.unconfirmed_reports()};
        if (control.with_net_fills != 0) view.net_fills = clearing_.net_fills();
        host_.send(from, view);
    }

    [[nodiscard]] std::optional<Price> latest_price(InstrumentId id) const {
        const std::span<const Price> prices = prices_.prices();
        if (raw(id) < contracts_.size() && contracts_[raw(id)].is_option()) {
            const Contract& option = contracts_[raw(id)];
            return price_near(model::value_of(option, prices[raw(option.underlying)]));
        }
        if (raw(id) >= prices.size() || prices[raw(id)] == market_price) return std::nullopt;
        return prices[raw(id)];
    }

    Host& host_;
    Settings settings_;
    NoObserver no_observer_;
    ExchangeObserver& observer_;
    std::vector<Contract> contracts_;
    prices::Client prices_;
    Logins logins_;
    Clearing clearing_;
    Market market_;
    std::set<std::uint64_t> outside_trades_;
    Instant flush_at_;
    bool has_news_ = false;
};

}  // namespace

std::unique_ptr<Exchange> make_exchange(Host& host, const Settings& settings,
                                        const Reference& reference, ExchangeObserver* observer,
                                        const Mischief& mischief) {
    return std::make_unique<SimulatedExchange>(host, settings, reference, observer, mischief);
}

}  // namespace headroom::venue
