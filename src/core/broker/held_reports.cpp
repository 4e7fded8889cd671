#include "broker/held_reports.h"

#include <boost/range/iterator_range_core.hpp>

namespace headroom::broker {
namespace {

using adapter::Event;

constexpr int retries_per_tick_max = 256;
// Some drop copies give no Account for the cluster's own fills, which may be ahead of their
// answers.
constexpr Duration owner_patience = 1s;
// In place of a gap's count of messages, once as many overdue fills have come.
constexpr Quantity may_be_explained = -1;

bool is_likely_empty(const Event& event) {
    return event.news == adapter::News::missed && event.quantity == may_be_explained;
}

bool has_no_account(const Event& event) {
    return event.news == adapter::News::fill && event.account.empty() &&
           event.part != adapter::Part::summary;
}

std::string text_of(const HeldReports::Held& held) {
    const Event& event = held.arrival.event;
    if (event.news == adapter::News::missed) {
        return fmt::format(
            "report {} is held, and stops every account, as trades from outside may be lost ({}); "
            "ask the venue for them, `correct` the positions, and dismiss it{}",
            held.number, held.cause,
            is_likely_empty(event)
                ? "; fills that came late may explain it, and a later statement may have the rest"
                : "");
    }
    constexpr std::array kinds{"fill", "bust", "correction", "trade"};
    const adapter::Security& security = event.security;
    std::string instrument = security.symbol;
    if (instrument.empty()) {
        constexpr std::array rights{"", "future", "call", "put"};
        instrument = fmt::format("{} {} {} {}", security.underlying, security.expiry,
                                 rights.at(raw(security.kind)), to_double(security.strike));
    }
    return fmt::format("report {} is held, as {}: {} {:?} of account {:?}, {} {} of {:?} at {}",
                       held.number, held.cause,
                       kinds.at(raw(event.news) - raw(adapter::News::fill)), event.trade,
                       event.account, event.side == Side::buy ? "buy" : "sell", event.quantity,
                       instrument, to_double(event.price));
}

template <class Index>
auto under(const Index& index, std::uint64_t key) {
    return boost::make_iterator_range(index.lower_bound({key, 0}),
                                      index.upper_bound({key, UINT64_MAX}));
}

}  // namespace

void HeldReports::on_report(Instant now, const Arrival& arrival) {
    if (follows_v1_ && has_copy(arrival.event)) return;
    retry_before(now, arrival.event);
    const bool was_overdue = !held_.empty() && bookings_.is_overdue(arrival.event);
    const Trades::Number next = bookings_.trades().next();
    const Result<> booked = bookings_.book(now, arrival);
    if (booked) {
        if (was_overdue && bookings_.trades().next() != next) count_as_found(arrival.event);
        drop_overruled(arrival.event, UINT64_MAX);
        if (bookings_.trades().next() != next) mark_overruled(arrival.event);
        wake_related(arrival.event);
        if (follows_v1_ && !due_.empty()) retry_all(now);
    } else if (!has_copy(arrival.event, booked.error())) {
        Held held{++last_number_, arrival, booked.error(), bookings_.accounts_of(arrival.event)};
        host_.log(Severity::alert, text_of(held));
        add(std::move(held));
    }
}

// A trade's undoings must be booked in the order that they came, so none may wait for its turn.
void HeldReports::retry_before(Instant now, const Event& undoing) {
    if (follows_v5_ || !has_work() || undoing.undoes.empty()) return;
    std::vector<std::uint64_t> earlier;
    for (const auto& [key, number] : under(by_key_, Trades::key_of(undoing.undoes)))
        earlier.push_back(number);
    for (const std::uint64_t number : earlier) {
        if (const auto place = held_.find(number); place != held_.end()) retry(now, place);
    }
}

// A copy that says more is held as well: it may be the one that can be booked later.
bool HeldReports::has_copy(const Event& event, std::string_view cause) const {
    const auto gist = [](const Event& each) {
        return std::tuple(each.news, each.day, each.quantity, each.price, each.side, each.account,
                          each.id, wire::encode(each.security),
                          each.news == adapter::News::missed ? each.cause : "");
    };
    return std::ranges::any_of(under(by_key_, Trades::key_of(event.trade)), [&](const auto& entry) {
        const Held& held = held_.at(entry.second);
        const Event& other = held.arrival.event;
        if (other.trade != event.trade) return false;
        // Each session's is settled by itself.
        if (cause == Bookings::may_have_come_round && other.is_latest != event.is_latest) {
            return false;
        }
        return follows_v1_ || (gist(other) == gist(event) && (follows_v4_ || !is_followed(held)));
    });
}

// What is like it may then be a return to its terms.
bool HeldReports::is_followed(const Held& held) const {
    const Event& event = held.arrival.event;
    return has_its_trades_name(event) &&
           std::ranges::any_of(
               under(by_key_, Trades::key_of(event.undoes)), [&](const auto& entry) {
                   const Event& other = held_.at(entry.second).arrival.event;
                   return entry.second > held.number && other.undoes == event.undoes &&
                          other.trade != event.trade;
               });
}

// A session tells of a trade's undoings in their order. So once it has gone on to one that is
// booked, it no longer matters whether an earlier one was new.
void HeldReports::drop_overruled(const Event& event, std::uint64_t before) {
    if (follows_v4_ || held_.empty() || event.undoes.empty()) return;
    std::vector<std::uint64_t> overruled;
    for (const auto& [key, number] : under(by_key_, Trades::key_of(event.undoes))) {
        const Held& held = held_.at(number);
        const Event& other = held.arrival.event;
        const bool may_be_older =
            event.may_be_repeat ? !other.may_be_repeat : event.time_s < other.time_s;
        if (number < before && held.cause == Bookings::may_have_come_round &&
            other.undoes == event.undoes && other.is_latest == event.is_latest && !may_be_older) {
            overruled.push_back(number);
        }
    }
    for (const std::uint64_t number : overruled) {
        host_.log(Severity::info,
                  fmt::format("report {} is settled by a later correction or bust", number));
        remove(held_.find(number));
    }
}

// Those that can't be read stay held, but no longer count for their order.
void HeldReports::mark_overruled(const Event& undoing) {
    if (follows_v5_ || held_.empty() || undoing.undoes.empty()) return;
    for (const auto& [key, number] : under(by_key_, Trades::key_of(undoing.undoes))) {
        Event& other = held_.at(number).arrival.event;
        if (other.undoes != undoing.undoes || other.news != adapter::News::unreadable) continue;
        other.filled = Bookings::overruled;
        touched_.note(number);
    }
}

// It proves nothing, as the fill may have lagged behind the gap. So the gap still stops every
// account, and only lets the night's work go on. One with no time may be of any later moment.
void HeldReports::count_as_found(const Event& fill) {
    const auto gap = std::ranges::find_if(held_, [&](const auto& each) {
        const Event& event = each.second.arrival.event;
        return event.news == adapter::News::missed && event.quantity > 0 &&
               fill.time_s <= event.time_s && (fill.time_s != 0 || event.time_s == 0);
    });
    if (gap == held_.end()) return;
    touched_.note(gap->first);
    if (--gap->second.arrival.event.quantity > 0) return;
    gap->second.arrival.event.quantity = may_be_explained;
    if (!follows_v5_) return;
    host_.log(
        Severity::info,
        fmt::format("report {} is settled, as the trades that were missed have come", gap->first));
    remove(gap);
}

void HeldReports::on_found(const Event& event) {
    const auto gap = std::ranges::find_if(held_, [&](const auto& each) {
        const Event& missed = each.second.arrival.event;
        return missed.news == adapter::News::missed && missed.trade == event.trade;
    });
    if (gap == held_.end()) return;
    host_.log(
        Severity::info,
        fmt::format("report {} is settled, as the venue has listed what was missed", gap->first));
    remove(gap);
}

void HeldReports::wake_related(const Event& event) {
    if (held_.empty()) return;
    for (const std::uint64_t key : Bookings::keys_of(event)) {
        for (const auto& entry : under(by_key_, key)) due_.insert(entry.second);
    }
}

void HeldReports::try_again(Instant now) {
    untried_ = held_.size();
    if (follows_v1_) retry_all(now);
}

void HeldReports::on_tick(Instant now) {
    if (follows_v1_) return;
    stop_for_ownerless(now);
    for (int count = 0; count < retries_per_tick_max && has_work(); ++count) {
        if (!due_.empty()) {
            retry(now, held_.find(due_.extract(due_.begin()).value()));
            continue;
        }
        auto next = held_.upper_bound(last_tried_);
        if (next == held_.end()) next = held_.begin();
        last_tried_ = next->first;
        --untried_;
        const Event& event = next->second.arrival.event;
        if (follows_v5_ || event.undoes.empty()) {
            retry(now, next);
        } else {
            wake_related(event);  // A trade's undoings must be tried in the order that they came.
        }
    }
}

// Any account may have such a trade. The oldest stops them for all, as there may be thousands.
void HeldReports::stop_for_ownerless(Instant now) {
    if (follows_v5_) return;
    for (auto each = ownerless_.rbegin(); each != ownerless_.rend() && !each->second; ++each)
        each->second = now;
    while (!ownerless_.empty()) {
        const auto [number, since] = *ownerless_.begin();
        Held& held = held_.at(number);
        if (!bookings_.accounts_of(held.arrival.event).empty()) {
            ownerless_.erase(number);
            continue;
        }
        if (!held.stopped.empty() || now - since.value_or(now) < owner_patience) return;
        host_.log(Severity::alert,
                  fmt::format("report {} names no account, and so stops them all; `correct` the "
                              "one whose trade it is, and dismiss it",
                              number));
        return stop(held, bookings_.accounts_of({.news = adapter::News::missed}));
    }
}

void HeldReports::retry(Instant now, Place place) {
    Held& held = place->second;
    const Result<> booked = bookings_.book(now, held.arrival);
    if (!booked) {
        if (std::exchange(held.cause, booked.error()) != booked.error()) touched_.note(held.number);
        return stop(held, bookings_.accounts_of(held.arrival.event));
    }
    drop_overruled(held.arrival.event, held.number);
    wake_related(held.arrival.event);
    remove(place);
}

void HeldReports::retry_all(Instant now) {
    for (std::size_t before = SIZE_MAX; held_.size() < before;) {
        before = held_.size();
        for (auto place = held_.begin(); place != held_.end();) retry(now, place++);
    }
    due_.clear();
}

void HeldReports::add(Held held) {
    for (const std::uint64_t key : Bookings::keys_of(held.arrival.event)) {
        if (key != 0) by_key_.emplace(key, held.number);
    }
    stop(held, std::exchange(held.stopped, {}));
    const std::uint64_t number = held.number;
    touched_.note(number);
    if (has_no_account(held.arrival.event)) ownerless_[number];
    held_.emplace(number, std::move(held));
}

void HeldReports::remove(Place place) {
    for (const std::uint64_t key : Bookings::keys_of(place->second.arrival.event)) {
        by_key_.erase({key, place->first});
    }
    for (const AccountId account : place->second.stopped) stops_.count(account, -1);
    due_.erase(place->first);
    ownerless_.erase(place->first);
    touched_.note(place->first);
    held_.erase(place);
    untried_ = std::min(untried_, held_.size());
}

// An account stays stopped even if the ticket that named it is forgotten.
void HeldReports::stop(Held& held, const std::vector<AccountId>& accounts) {
    const std::set<AccountId> before(held.stopped.begin(), held.stopped.end());
    for (const AccountId account : accounts) {
        if (before.contains(account)) continue;
        held.stopped.push_back(account);
        touched_.note(held.number);
        stops_.count(account, 1);
    }
}

std::string HeldReports::doubt() const {
    const auto first = std::ranges::find_if_not(
        held_, [](const auto& each) { return is_likely_empty(each.second.arrival.event); });
    if (first == held_.end()) return {};
    return fmt::format("has {} unbooked, which `headroom venue list` shows; {}", held_.size(),
                       text_of(first->second));
}

// A bust or correction takes its trade with it, as their order must count the trade first.
void HeldReports::dismiss(Instant now, Place place) {
    const Held& held = place->second;
    const Event& event = held.arrival.event;
    std::vector<std::uint64_t> undone;
    for (const auto& [key, number] : under(by_key_, Trades::key_of(event.undoes))) {
        if (!follows_v5_ && !event.undoes.empty() && number < held.number) undone.push_back(number);
    }
    for (const std::uint64_t number : undone) {
        if (held_.contains(number)) dismiss(now, held_.find(number));
    }
    bookings_.dismiss(now, held.arrival, held.cause == Bookings::may_have_come_round);
    wake_related(event);
    remove(place);
}

std::size_t HeldReports::dismiss(Instant now, const VenueCommand& command) {
    const std::size_t before = held_.size();
    for (auto next = held_.begin(); next != held_.end();) {
        const auto place = next++;
        const Arrival& arrival = place->second.arrival;
        const bool by_number = command.action == VenueAction::dismiss;
        if (command.target != (by_number ? std::to_string(place->first) : arrival.event.account)) {
            continue;
        }
        dismiss(now, place);
    }
    // An order's count may have changed.
    if (!follows_v4_ && held_.size() < before) try_again(now);
    return before - held_.size();
}

// Those that stop an account come first.
void HeldReports::list(VenueAnswer& answer, std::string_view only_account) const {
    const auto is_wanted = [&](const auto& each) {
        return only_account.empty() || each.second.arrival.event.account == only_account;
    };
    answer.count = std::ranges::count_if(held_, is_wanted);
    for (const auto& [number, held] : held_) {
        if (held.arrival.event.undoes.empty()) continue;
        for (const AccountId account : held.stopped)
            answer.reversals.push_back(bookings_.reversal_in(held.arrival.event, account));
    }
    for (const bool stops : {true, false}) {
        for (const auto& each : held_) {
            if (answer.held.size() == VenueAnswer::lines_max) return;
            if (is_wanted(each) && each.second.stopped.empty() != stops)
                answer.held.push_back(text_of(each.second));
        }
    }
}

HeldReports::Saved HeldReports::save() const {
    Saved saved{last_number_};
    for (const auto& [number, held] : held_) saved.reports.push_back(held);
    return saved;
}

void HeldReports::restore(Saved saved) {
    last_number_ = saved.last_number;
    for (Held& held : saved.reports) add(std::move(held));
    untried_ = held_.size();
}

}  // namespace headroom::broker
