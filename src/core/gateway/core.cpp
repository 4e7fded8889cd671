#include "gateway/core.h"

#include "protocol/sounding.h"

#include "journal/placement.h"

namespace headroom::gateway {
namespace {

// With fewer, more agents would wait for each other. See journal/an-agents-misses.md.
constexpr int steps_per_tick = 4;

}  // namespace

Core::Core(Host& host, const Settings& settings, Reference reference, Ring ring, Clock clock,
           CoreOptions options)
    : index_(options.index),
      board_(settings.topology, *options.model,
             reference.accounts().size() + settings.additions_max,
             reference.instruments().size() + settings.additions_max,
             reference.instruments().size() - reference.underlyings().size(),
             reference.accounts().size()),
      market_(host, settings, std::move(reference), board_),
      around_{.host = host,
              .settings = settings,
              .board = board_,
              .ring = ring,
              .market = market_,
              .own_exchange_connection = options.own_exchange_connection,
              .deliver_reports = options.deliver_reports,
              .first_unseen = ring.head()},
      life_(begin_life()),
      grid_(options.shares_timers ? std::max(settings.gateway_tick() / steps_per_tick, 1ns) : 1ns),
      reports_(std::min<std::size_t>(ring.capacity(), 16384)),
      checker_(board_, ring, reports_, settings, std::move(clock), options.courier) {
    if (!options.own_exchange_connection) return;
    board_.when_unreachable = Reason::no_adapter;
    checker_.expect_own_connection(around_.following);
}

std::unique_ptr<Life> Core::begin_life() {
    return std::make_unique<Life>(around_,
                                  journal::new_incarnation(around_.host, around_.settings, index_));
}

void Core::answer_once_read(Instant now, std::function<void(Instant)> answer) {
    if (!life_->flow().has_unread()) return answer(now);
    questions_.push_back({around_.ring.head(), std::move(answer)});
}

// The objects that every turn reads are cold by the next, like all else.
void Core::wake() {
    if (std::exchange(is_awake_, true)) return;
    prefetch_between(&market_, &reports_);
    life_->prefetch();
}

void Core::on_message(Instant now, NodeId from, Frame frame) {
    wake();
    const auto on_query = [&](const GatewayQuery& query) {
        around_.host.send(from, life_->view(now, query.with_accounts != 0));
    };
    const auto on_activity_query = [&](const ActivityQuery& query) {
        answer_once_read(now, [=, this](Instant then) {
            around_.host.send(from, life_->activity(then, query.account));
        });
    };
    const auto on_lots_query = [&](const OpenLotsQuery& query) {
        answer_once_read(
            now, [=, this](Instant) { around_.host.send(from, life_->open_lots(query.account)); });
    };
    const auto on_login_query = [&](const LoginQuery& query) {
        around_.host.send(from, logins_.answer(query));
    };
    if (market_.on_message(now, from, frame)) return;
    if (answer_sounding(around_.host, from, frame)) return;
    if (around_.host.dispatch<GatewayQuery>(frame, on_query)) return;
    if (around_.host.dispatch<ActivityQuery>(frame, on_activity_query)) return;
    if (around_.host.dispatch<OpenLotsQuery>(frame, on_lots_query)) return;
    if (around_.host.dispatch<LoginQuery>(frame, on_login_query)) return;
    life_->on_message(now, from, frame);
    checker_.set_business_date(market_.date());
}

void Core::bequeath_cancels() {
    const std::vector<Router::Parcel> cancels = life_->flow().waiting_cancels();
    for (const Router::Parcel& parcel : cancels) {
        const OrderRequest& cancel = parcel.request;
        const std::string& labels = parcel.labels;
        const Token token{Incarnation{cancel.replaces}, cancel.serial, cancel.unit_charge};
        // No label takes the room of a cancel.
        if (!labels.empty() && around_.ring.head() - around_.ring.tail() + cancels.size() <
                                   around_.ring.capacity() / 2) {
            std::ignore = checker_.label({.incarnation = token.incarnation,
                                          .sequence = token.serial,
                                          .entry = Entry::cancel_labels},
                                         labels);
        }
        if (!checker_.leave_cancel(token, cancel.account)) {
            return around_.host.log(Severity::alert,
                                    "it stops with more cancels waiting than its ring holds; some "
                                    "orders may stay open");
        }
    }
    checker_.leave_omissions();
}

void Core::send_orders(Instant now) {
    around_.sends_at_once = true;
    life_->read_ring(now);
}

Instant Core::on_tick(Instant now) {
    wake();
    life_->flow().note_prices();
    const PriceGuard::Moved moved = market_.on_tick(now);
    life_->flow().take_reports();
    if (life_->ended()) {
        while (life_->flow().has_reports()) life_->flow().take_reports();
        const Incarnation ended = board_.incarnation.load();
        around_.host.log(
            Severity::warning,
            fmt::format("incarnation {:016x} was given up for dead; starting a new one",
                        raw(ended)));
        around_.host.trace(
            make_trace(TraceKind::incarnation_ended, index_, ended, around_.ring.tail()));
        checker_.note_end(ended);
        const std::vector<Router::Parcel> cancels = life_->flow().waiting_cancels();
        life_.reset();
        life_ = begin_life();
        life_->flow().inherit(cancels);
    }
    life_->on_prices(now, moved);
    const bool behind = life_->read_ring(now) || life_->flow().has_reports();
    if (now >= flush_due_) life_->recount_more();
    life_->settle();
    for (; !questions_.empty() && questions_.front().position <= around_.first_unseen;
         questions_.pop_front()) {
        questions_.front().answer(now);
    }
    if (now >= flush_due_) {
        life_->flush(now);
        flush_due_ = now + around_.settings.gateway_tick();
        flush_due_ -= flush_due_.time_since_epoch() % grid_;
    }
    auto& undelivered = around_.undelivered;
    while (!undelivered.empty() && reports_.push(undelivered.front())) undelivered.pop_front();
    is_awake_ = false;
    return behind ? now : flush_due_;
}

}  // namespace headroom::gateway
