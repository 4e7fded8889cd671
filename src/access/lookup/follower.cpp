#include "lookup/follower.h"

#include <algorithm>
#include <utility>

namespace headroom::lookup {
namespace {

// A reply comes at a later asking. If none does, other orders get their turn.
constexpr int askings_per_turn = 4;
constexpr Duration ended_asked_every = 2s;
constexpr Duration ended_followed_for = 24h;
// As many as a cancel may name, besides the first.
constexpr std::size_t serials_max = 257;

Report report_on(const auto& leg, ReportKind kind) {
    return {leg.token, leg.price, static_cast<std::int32_t>(leg.quantity), kind};
}

}  // namespace

std::shared_ptr<Follower::Followed> Follower::find(const Token& token) const {
    const auto life = lives_.find(token.incarnation);
    if (life == lives_.end()) return nullptr;
    const auto found = life->second.orders.find(token.serial);
    return found == life->second.orders.end() ? nullptr : found->second;
}

void Follower::on_approved(const Order& order, const Answer& answer) {
    const bool amends = order.replaces.token != Token{};
    const auto followed = amends ? find(order.replaces.token) : std::make_shared<Followed>();
    if (followed == nullptr || find(answer.token) != nullptr) return;
    Life& life = lives_[answer.token.incarnation];
    life.orders[answer.token.serial] = followed;
    life.has_new = true;
    followed->account = order.account;
    followed->legs.push_back({order.id, answer.token, order.quantity, answer.worst_price});
    followed->serials.push_back(answer.token.serial);
    if (followed->serials.size() <= serials_max + followed->legs.size()) return;
    life.orders.erase(followed->serials[1]);
    followed->serials.erase(followed->serials.begin() + 1);
}

void Follower::resume(const Order& order, const Answer& answer, std::span<const Report> heard) {
    if (answer.verdict != Verdict::approve || find(answer.token) != nullptr) return;
    on_approved(order, answer);
    for (const Report& report : heard) std::ignore = on_report(report);
}

void Follower::on_lost(const Token& token) {
    const auto order = find(token);
    if (order == nullptr) return;
    if (order->legs.front().token == token) return forget(*order);
    count(order, {.token = token, .kind = ReportKind::amend_rejected});
}

void Follower::forget(const Followed& order) {
    const auto life = lives_.find(order.legs.front().token.incarnation);
    for (const std::uint64_t serial : order.serials) life->second.orders.erase(serial);
    if (life->second.orders.empty()) lives_.erase(life);
}

void Follower::end(const std::shared_ptr<Followed>& order) {
    if (std::exchange(order->has_ended, true)) return;
    ended_.push_back(order);
    if (ended_.size() <= ended_max) return;
    if (const auto oldest = ended_.front().lock()) forget(*oldest);
    ended_.pop_front();
}

void Follower::count(const std::shared_ptr<Followed>& order, const Report& report) {
    auto& legs = order->legs;
    const auto leg = std::ranges::find(legs, report.token.serial,
                                       [](const Leg& each) { return each.token.serial; });
    const bool is_amend = leg != legs.end() && leg != legs.begin();
    if (report.kind == ReportKind::fill) {
        (leg == legs.end() ? order->lots_before : order->lots) += report.quantity;
        if (order->lots_before + order->lots >= legs.front().quantity) end(order);
    } else if (report.is_trade()) {
        ++order->undoings;
    } else if (report.kind == ReportKind::amended && is_amend) {
        legs.erase(legs.begin(), leg);
        order->lots_before += std::exchange(order->lots, 0);
        order->undoings = 0;
        order->next_leg = 0;
        if (order->lots_before >= legs.front().quantity) end(order);
    } else if (report.kind == ReportKind::amend_rejected && is_amend) {
        legs.erase(leg);
        order->next_leg = 0;
    } else if (report.kind == ReportKind::cancelled || report.kind == ReportKind::rejected) {
        end(order);
    }
}

bool Follower::on_report(const Report& report) {
    const auto order = report.kind == ReportKind::mass_cancelled ? nullptr : find(report.token);
    if (order == nullptr || report.kind == ReportKind::cancel_rejected) return true;
    const bool ends = report.kind == ReportKind::cancelled || report.kind == ReportKind::rejected;
    if (order->is_adopted && (!ends || order->has_ended)) return false;
    count(order, report);
    return true;
}

Heard Follower::heard_of(const Followed& order) {
    const Leg& leg = order.legs[order.next_leg];
    const Quantity filled = order.lots_before + order.lots;
    if (order.next_leg != 0) return {leg.id, order.account, leg.token, filled};
    const Quantity open = order.has_ended ? 0 : leg.quantity - filled;
    return {leg.id, order.account, leg.token, order.lots_before, order.lots, order.undoings, open};
}

void Follower::schedule(Instant now, Life& life) {
    if (!life.ended_at) life.ended_at = now;
    if (!std::exchange(life.has_new, false)) return;
    for (const auto& [serial, order] : life.orders) {
        // Open orders go first.
        if (!std::exchange(order->is_scheduled, true))
            due_.emplace(order->has_ended ? now : Instant{}, order);
    }
}

void Follower::put_back(Instant now, const std::shared_ptr<Followed>& order) {
    Life& life = lives_.at(order->legs.front().token.incarnation);
    if (!life.ended_at) {
        order->is_scheduled = false;
        life.has_new = true;
    } else if (!order->has_ended) {
        due_.emplace(now, order);
    } else if (now - *life.ended_at < ended_followed_for) {
        due_.emplace(now + ended_asked_every, order);
    } else {
        forget(*order);
    }
}

std::vector<Heard> Follower::questions(Instant now,
                                       const std::function<bool(Incarnation)>& has_ended) {
    for (auto& [incarnation, life] : lives_) {
        has_ended(incarnation) ? schedule(now, life) : life.ended_at.reset();
    }
    std::erase_if(asking_, [&](const std::weak_ptr<Followed>& each) {
        const auto order = each.lock();
        if (order != nullptr && order->askings_left > 0) return false;
        if (order != nullptr) put_back(now, order);
        return true;
    });
    while (asking_.size() < questions_max && !due_.empty() && due_.begin()->first <= now) {
        const auto order = due_.extract(due_.begin()).mapped().lock();
        if (order == nullptr) continue;
        order->askings_left = askings_per_turn;
        asking_.push_back(order);
    }
    std::vector<Heard> questions;
    for (const std::weak_ptr<Followed>& each : asking_) {
        const auto order = each.lock();
        const bool is_gone = lives_.at(order->legs.front().token.incarnation).ended_at.has_value();
        order->askings_left = is_gone ? order->askings_left - 1 : 0;
        if (is_gone) questions.push_back(heard_of(*order));
    }
    return questions;
}

void Follower::tell(const std::shared_ptr<Followed>& order, Report report,
                    std::vector<Report>& reports) {
    const bool is_in_force = report.token == order->legs.front().token;
    count(order, report);
    if (is_in_force) report.token = order->told_as.value_or(report.token);
    reports.push_back(report);
}

std::vector<Report> Follower::on_news(const Heard& heard, const News& news) {
    const auto order = find(heard.token);
    if (order == nullptr || !news.is_known || heard != heard_of(*order)) return {};
    order->is_adopted = true;
    order->askings_left = askings_per_turn;
    std::vector<Report> reports;
    if (order->next_leg != 0) {
        settle_amend(order, news, reports);
    } else {
        if (!news.is_approved && !order->has_ended)
            tell(order, report_on(order->legs.front(), ReportKind::rejected), reports);
        for (const Report& trade : news.trades) tell(order, trade, reports);
        if (news.has_more) return reports;
        order->resting = news.resting;
        ++order->next_leg;
    }
    if (order->next_leg == order->legs.size()) conclude(order, reports);
    return reports;
}

// An answer starts the look afresh, with the leg that is then in force.
void Follower::settle_amend(const std::shared_ptr<Followed>& order, const News& news,
                            std::vector<Report>& reports) {
    auto& legs = order->legs;
    const Leg amend = legs[order->next_leg];
    if (news.resting > 0 || !news.trades.empty()) {
        tell(order, report_on(amend, ReportKind::amended), reports);
    } else if (news.late_answer == LateAnswer::awaited) {
        ++order->next_leg;
    } else if (news.late_answer == LateAnswer::amended) {
        reports.push_back(report_on(amend, ReportKind::amended));
        legs.erase(legs.begin() + static_cast<std::ptrdiff_t>(std::exchange(order->next_leg, 0)));
        legs.front().quantity = amend.quantity;
        legs.front().price = amend.price;
        order->told_as = amend.token;
    } else {
        tell(order, report_on(amend, ReportKind::amend_rejected), reports);
    }
}

// Every leg has been looked at.
void Follower::conclude(const std::shared_ptr<Followed>& order, std::vector<Report>& reports) {
    order->next_leg = 0;
    order->askings_left = 0;
    if (order->has_ended || order->resting > 0) return;
    Report cancelled = report_on(order->legs.front(), ReportKind::cancelled);
    cancelled.quantity -= static_cast<std::int32_t>(order->lots_before + order->lots);
    cancelled.cause_number = raw(CancelCause::unrecorded);
    tell(order, cancelled, reports);
}

}  // namespace headroom::lookup
