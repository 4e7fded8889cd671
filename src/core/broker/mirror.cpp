#include "broker/mirror.h"

#include <fmt/format.h>

#include "broker/ticket_words.h"

namespace headroom::broker {
namespace {

using adapter::Ask;
using adapter::Event;
using adapter::News;
using adapter::Request;

std::string first_id_of(const Request& request) {
    const auto name = RequestName::parse(request.id);
    return name ? RequestName{name->books, name->number}.text() : request.id;
}

// ClOrdIDs and OrderIDs are looked up in one table, and must not be taken for each other.
std::vector<std::string> keys_of(const Event& event) {
    std::vector<std::string> keys{"c" + event.id, "c" + event.replaces, "v" + event.venue_id};
    std::erase_if(keys, [](const std::string& key) { return key.size() == 1 || key == "vNONE"; });
    return keys;
}

// Two of the firm's sessions may use one name. Only a trade is sure to give its order's terms.
bool fits(const Event& event, const Request& order) {
    const adapter::Security& said = event.security;
    const adapter::Security& own = order.security;
    const std::string& root = said.symbol.empty() ? said.underlying : said.symbol;
    const bool has_side = event.news == News::fill || (event.is_verbatim && !is_trade(event.news));
    return (event.account.empty() || event.account == order.account) &&
           (!has_side || event.side == order.side) &&
           (root.empty() || root == own.symbol || root == own.underlying) &&
           (said.strike == Price{} || (said.strike == own.strike && said.kind == own.kind)) &&
           (said.expiry.empty() || said.expiry.starts_with(own.expiry));
}

// The venue's counts are of the real order, whose amends and cancels may not be its copy's.
Event without_counts(Event trade) {
    trade.filled = trade.open = 0;
    return trade;
}

template <class Value>
void erase_one(std::multimap<std::string, Value>& table, const std::string& key, Value value) {
    auto each = table.lower_bound(key);
    while (each->second != value) ++each;
    table.erase(each);
}

}  // namespace

void Mirror::on_request(Instant now, const Request& request, bool is_in_step) {
    forget_early(now);
    if (request.ask == Ask::cancel) {
        Order* order = order_of(request);
        return order != nullptr ? end(*order, News::ended) : tell_({News::ended, request.replaces});
    }
    if (request.ask == Ask::status) return is_in_step ? answer_status(request) : void();
    follow(request, /*is_answered=*/false);
    if (Order* order = order_of(request); order != nullptr && request.ask == Ask::order)
        order->lots_shown = 0;
    take_early(request);
}

void Mirror::follow(const Request& request, bool is_answered) {
    const Asked asked{request.id, firms_name_of(request)};
    Order& order =
        orders_.try_emplace(first_id_of(request), Order{.in_force = asked}).first->second;
    order.terms = request;
    for (const std::string& key : keys_of({.id = asked.name, .venue_id = request.venue_id}))
        add_key(order, key);
    if (is_answered) return;
    order.awaited.push_back(asked);
    has_only_trades_ ? accept(order, order.awaited.size(), {}) : void(settle(order, {}));
}

// The broker asks after a second. What the venue has not shown by then, the firm never sent.
void Mirror::answer_status(const Request& request) {
    Order* order = order_of(request);
    if (order == nullptr) return tell_({News::rejected, request.id});
    if (order->awaited.empty()) return tell_({News::accepted, order->in_force.id});
    if (has_only_trades_) return end(*order, News::ended);
    while (!order->awaited.empty() && !order->shown.contains(order->awaited.back().name)) {
        if (!reject(*order, order->awaited.size() - 1)) return;
    }
}

void Mirror::add_key(Order& order, const std::string& key) {
    if (std::ranges::count(order.keys, key) != 0) return;
    order.keys.push_back(key);
    named_.emplace(key, &order);
}

Mirror::Order* Mirror::order_of(const Request& request) {
    const auto found = orders_.find(first_id_of(request));
    return found != orders_.end() ? &found->second : nullptr;
}

Mirror::Order* Mirror::order_of(const Event& event) {
    for (const std::string& key : keys_of(event)) {
        for (auto [each, last] = named_.equal_range(key); each != last; ++each) {
            if (fits(event, each->second->terms)) return each->second;
        }
    }
    return nullptr;
}

bool Mirror::has_early_trade(const Event& state) const {
    return std::ranges::any_of(keys_of(state), [&](const std::string& key) {
        const auto [first, last] = early_named_.equal_range(key);
        return std::any_of(first, last, [&](const auto& each) {
            const std::optional<Event>& early = early_[each.second - early_first_].event;
            return early && is_trade(early->news);
        });
    });
}

void Mirror::on_copy(Instant now, const Event& event) {
    if (event.news == News::missed || event.news == News::found) return tell_(event);
    if (Order* order = order_of(event)) return check_count(*order, event), apply(*order, event);
    if (is_trade(event.news)) tell_(without_counts(event));
    // Trades that their order's copy takes over leave no count for the books to compare.
    const bool has_count = !is_trade(event.news) && event.filled != 0 && !has_early_trade(event);
    if (event.news == News::rumour && has_count) tell_(event);
    if (event.news == News::ended) {
        // After a restart only the broker knows the order, by its OrderID.
        Event end = event;
        end.quantity = 0;
        if (!has_count) end.filled = 0;
        tell_(end);
    }
    forget_early(now);
    for (std::string& key : keys_of(event))
        early_named_.emplace(std::move(key), early_first_ + early_.size());
    early_.push_back({now, event});
}

// The books get no counts of such an order, so they can't see a trade inside another report.
void Mirror::check_count(Order& order, const Event& event) {
    if (!order.lots_shown || is_trade(event.news) || !event.trade.empty() || event.may_be_repeat ||
        event.filled <= *order.lots_shown) {
        return;
    }
    const Quantity lots = event.filled - std::exchange(*order.lots_shown, event.filled);
    tell_({.news = News::unreadable,
           .quantity = lots,
           .trade = fmt::format("{}/filled/{}", event.venue_id, event.filled),
           .account = order.terms.account,
           .security = order.terms.security,
           .side = order.terms.side,
           .cause = "its order has filled more than the trades that have been shown"});
}

void Mirror::apply(Order& order, Event event) {
    if (order.lots_shown && is_trade(event.news)) *order.lots_shown += event.quantity;
    const bool ends = event.news == News::ended ||
                      (event.news == News::day_ended && !order.terms.handling.outlives_the_day());
    const bool stands = ends || is_open(event.news) || is_trade(event.news);
    if (!stands && event.news != News::rejected && event.news != News::listed) return;
    // An amend that this cluster would block has been made all the same.
    if (event.news != News::rejected) {
        for (const std::string& key : keys_of(event)) add_key(order, key);
    }
    const bool is_awaited = std::ranges::count(order.awaited, event.id, &Asked::name) != 0;
    if (!is_awaited && event.id == order.in_force.name) {
        // Only an ExecutionReport is verbatim, and it rejects the whole order or a repeat of it.
        if (event.news == News::rejected && event.is_verbatim && event.open == 0)
            return end(order, News::ended);
        if (is_open(event.news)) drop_pending(order);
    } else if (!event.id.empty()) {
        order.shown[event.id] = stands ? News::accepted : event.news;
        if (!settle(order, event.venue_id)) return;
    }
    if (is_trade(event.news)) {
        // The books find a verbatim trade's order by either, and record `id` as the venue's.
        (event.is_verbatim ? event.replaces : event.id) = order.in_force.id;
        tell_(without_counts(std::move(event)));
    }
    if (ends) end(order, News::ended);
}

// The order stands under its former name with nothing pending. A drop copy may have no cancel
// rejects.
void Mirror::drop_pending(Order& order) {
    for (auto& [name, news] : order.shown) {
        if (news == News::listed) news = News::rejected;
    }
    settle(order, {});
}

// An amend that is in force shows that its order was.
bool Mirror::settle(Order& order, const std::string& venue_id) {
    for (std::size_t place = 0; place < order.awaited.size(); ++place) {
        const auto shown = order.shown.find(order.awaited[place].name);
        if (shown == order.shown.end() || shown->second == News::listed) continue;
        if (order.shown.extract(shown).mapped() == News::rejected) return reject(order, place);
        accept(order, place + 1, venue_id);
        break;
    }
    return true;
}

// A drop copy of trades alone shows no end of an immediate order, so the broker must ask about it.
void Mirror::accept(Order& order, std::size_t count, const std::string& venue_id) {
    const TimeInForce life = order.terms.handling.time_in_force;
    const bool is_immediate =
        life == TimeInForce::immediate_or_cancel || life == TimeInForce::fill_or_kill;
    if (has_only_trades_ && is_immediate) return;
    for (; count > 0; --count) {
        order.in_force = order.awaited.front();
        order.awaited.erase(order.awaited.begin());
        tell_({News::accepted, order.in_force.id, venue_id});
    }
}

bool Mirror::reject(Order& order, std::size_t place) {
    const std::string id = order.awaited[place].id;
    if (id == order.in_force.id) return end(order, News::rejected), false;
    std::erase_if(order.awaited, [&](const Asked& each) { return each.id == id; });
    tell_({News::rejected, id});
    return true;
}

void Mirror::end(Order& order, News news) {
    tell_({news, order.in_force.id});
    for (const std::string& key : order.keys) erase_one(named_, key, &order);
    orders_.erase(first_id_of(order.terms));
}

// In the order in which they came. Each may teach the order another name.
void Mirror::take_early(const Request& request) {
    while (Order* order = order_of(request)) {
        std::uint64_t first = UINT64_MAX;
        for (const std::string& key : order->keys) {
            for (auto [each, last] = early_named_.equal_range(key); each != last; ++each) {
                const std::optional<Event>& event = early_[each->second - early_first_].event;
                if (!event || !fits(*event, order->terms)) continue;
                first = std::min(first, each->second);
                break;
            }
        }
        auto event = first == UINT64_MAX ? std::nullopt : take_early(first);
        if (!event) return;
        apply(*order, std::move(*event));
    }
}

std::optional<Event> Mirror::take_early(std::uint64_t number) {
    auto event = std::exchange(early_[number - early_first_].event, std::nullopt);
    if (!event) return event;
    for (const std::string& key : keys_of(*event)) erase_one(early_named_, key, number);
    return event;
}

void Mirror::forget_early(Instant now) {
    while (!early_.empty() &&
           (early_.size() >= early_max || now - early_.front().came > early_age_max)) {
        take_early(early_first_);
        early_.pop_front();
        ++early_first_;
    }
}

}  // namespace headroom::broker
