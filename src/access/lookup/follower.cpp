#include "lookup/follower.h"

#include <algorithm>
#include <set>
#include <stdexcept>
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
    followed->account = order.account;
    followed->cancelled_lots.reset();
    if (!amends) followed->first_id = order.id;
    life.has_new |= life.has_ended || is_cut_off(*followed);
    followed->legs.push_back({order.id, answer.token, order.quantity, answer.worst_price});
    followed->serials.push_back(answer.token.serial);
    if (followed->serials.size() <= serials_max + followed->legs.size()) return;
    life.orders.erase(followed->serials[1]);
    followed->serials.erase(followed->serials.begin() + 1);
}

void Follower::resume(const Order& order, const Answer& answer, std::span<const Report> heard) {
    if (answer.verdict != Verdict::approve || find(answer.token) != nullptr) return;
    if (order.replaces.token != Token{} && find(order.replaces.token) == nullptr)
        throw std::runtime_error("follow the order that this amend replaces first");
    on_approved(order, answer);
    if (const auto followed = find(answer.token)) followed->may_lack_amends = true;
    for (const Report& report : heard) {
        const auto followed = find(report.token);
        if (followed == nullptr) continue;
        const Former former{followed->legs.front(), followed->lots, followed->undoings};
        count(followed, report);
        if (followed->legs.front().token != former.leg.token)
            followed->former = std::make_unique<Former>(former);
    }
}

void Follower::go_back_to_former_token(Followed& order) {
    const std::unique_ptr<Former> former = std::move(order.former);
    order.told_as = std::exchange(order.legs.front().token, former->leg.token);
    order.legs.front().id = former->leg.id;
    order.lots_before -= former->lots;
    order.lots += former->lots;
    order.undoings += former->undoings;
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

void Follower::on_hole(const OrderId& last) {
    std::uint64_t& sequence = holes_[last.connection];
    sequence = std::max(sequence, last.sequence);
    const auto life = lives_.find(last.connection.incarnation);
    if (life != lives_.end()) life->second.has_new = true;
}

bool Follower::is_cut_off(const Followed& order) const {
    const auto hole = holes_.find(order.first_id.connection);
    return hole != holes_.end() && order.first_id.sequence <= hole->second;
}

bool Follower::is_orphan(const Followed& order) const {
    return order.is_adopted || lives_.at(order.legs.front().token.incarnation).has_ended ||
           is_cut_off(order);
}

void Follower::note_heard_out(const std::shared_ptr<Followed>& order) {
    if (!order->has_ended || std::exchange(order->is_heard_out, true)) return;
    ended_.push_back(order);
    if (ended_.size() <= ended_kept_) return;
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
        if (order->lots_before + order->lots >= legs.front().quantity) order->has_ended = true;
    } else if (report.is_trade()) {
        ++order->undoings;
    } else if (report.kind == ReportKind::amended && is_amend) {
        legs.erase(legs.begin(), leg);
        order->lots_before += std::exchange(order->lots, 0);
        order->undoings = 0;
        order->is_cancelled = false;
        order->next_leg = 0;
        if (order->lots_before >= legs.front().quantity) order->has_ended = true;
    } else if (report.kind == ReportKind::amend_rejected && is_amend) {
        legs.erase(leg);
        order->next_leg = 0;
    } else if (report.kind == ReportKind::cancelled || report.kind == ReportKind::rejected) {
        order->has_ended = true;
        order->is_cancelled = report.kind == ReportKind::cancelled;
    }
}

bool Follower::hold_if_early(const Report& report, std::optional<Connection> from) {
    const auto order = report.kind == ReportKind::cancelled ? find(report.token) : nullptr;
    if (order == nullptr || order->has_ended) return false;
    const bool is_own = !from || from == order->first_id.connection;
    if (is_own && !order->is_adopted && !is_cut_off(*order)) return false;
    const Quantity open = order->legs.front().quantity - order->lots_before - order->lots;
    if (order->legs.size() == 1 && report.quantity < open && !order->may_lack_amends) {
        order->cancelled_lots = report.quantity;
        order->cause = report.cause();
    }
    return order->legs.size() > 1 || report.quantity != open;
}

bool Follower::on_report(const Report& report, std::optional<Connection> from) {
    const auto order = report.kind == ReportKind::mass_cancelled ? nullptr : find(report.token);
    if (order == nullptr || report.kind == ReportKind::cancel_rejected) return true;
    const bool ends = report.kind == ReportKind::cancelled || report.kind == ReportKind::rejected;
    const bool is_adopted = order->is_adopted || is_cut_off(*order);
    if ((is_adopted && (!ends || order->has_ended)) || hold_if_early(report, from)) return false;
    // Another gateway answers a cancel under each of the order's tokens.
    const bool is_own = !from || from == order->first_id.connection;
    if (ends && order->is_cancelled && !is_own) return false;
    count(order, report);
    if (!is_adopted && is_own) note_heard_out(order);
    return true;
}

Heard Follower::heard_of(const Followed& order) {
    const Leg& leg = order.legs[order.next_leg];
    const Quantity filled = order.lots_before + order.lots;
    if (order.next_leg != 0) return {leg.id, order.account, leg.token, filled};
    const Quantity open = order.has_ended ? 0 : leg.quantity - filled;
    return {leg.id,
            order.account,
            leg.token,
            order.lots_before,
            order.lots,
            order.undoings,
            order.cancelled_lots ? -open : open,
            order.amends_from};
}

void Follower::schedule(Instant now, Life& life) {
    if (!std::exchange(life.has_new, false)) return;
    for (const auto& [serial, order] : life.orders) {
        // Open orders go first.
        if (is_orphan(*order) && !std::exchange(order->is_scheduled, true))
            due_.emplace(order->has_ended ? now : Instant{}, order);
    }
}

void Follower::put_back(Instant now, const std::shared_ptr<Followed>& order) {
    if (!is_orphan(*order)) {
        order->is_scheduled = false;
        return;
    }
    if (order->is_heard_out && order->is_adopted && !order->followed_until)
        order->followed_until = now + ended_followed_for;
    if (!order->is_heard_out) {
        due_.emplace(now, order);
    } else if (now < order->followed_until.value_or(Instant::max())) {
        due_.emplace(now + ended_asked_every, order);
    } else {
        forget(*order);
    }
}

std::vector<Heard> Follower::questions(Instant now,
                                       const std::function<bool(Incarnation)>& has_ended,
                                       std::span<const Token> unsettled) {
    for (auto& [incarnation, life] : lives_) {
        const bool had_ended = std::exchange(life.has_ended, has_ended(incarnation));
        life.has_new |= life.has_ended && !had_ended;
        schedule(now, life);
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
    std::set<std::shared_ptr<Followed>> waiting;
    for (const Token& token : unsettled) waiting.insert(find(token));
    std::vector<Heard> questions;
    for (const std::weak_ptr<Followed>& each : asking_) {
        const auto order = each.lock();
        const bool is_gone = is_orphan(*order) && !waiting.contains(order);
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
    } else if (news.late_answer == LateAnswer::amended) {
        // Nothing ever rests or trades under this token, so it shows no end.
        if (order->former) go_back_to_former_token(*order);
        order->askings_left = 0;
    } else {
        if (!news.is_approved && !order->has_ended)
            tell(order, report_on(order->legs.front(), ReportKind::rejected), reports);
        for (const Report& each : news.trades) {
            each.kind == ReportKind::amended ? add_amend(order, each) : tell(order, each, reports);
        }
        if (news.has_more) return reports;
        order->amends_from = 0;
        order->resting = news.resting;
        ++order->next_leg;
    }
    if (order->next_leg == order->legs.size()) conclude(order, reports);
    return reports;
}

// It is then settled like any other. The records find it by its token alone.
void Follower::add_amend(const std::shared_ptr<Followed>& order, const Report& amended) {
    ++order->amends_from;
    order->may_lack_amends |= find(amended.token) == nullptr;  // Its sender may still be at work.
    on_approved({.id = order->first_id,
                 .account = order->account,
                 .quantity = amended.quantity,
                 .replaces = {order->legs.front().token}},
                {.token = amended.token, .worst_price = amended.price});
    std::ranges::sort(order->legs, {}, [](const Leg& leg) { return leg.token.serial; });
}

// An answer starts the look afresh, with the leg that is then in force.
void Follower::settle_amend(const std::shared_ptr<Followed>& order, const News& news,
                            std::vector<Report>& reports) {
    auto& legs = order->legs;
    const Leg amend = legs[order->next_leg];
    if (news.resting > 0 || !news.trades.empty() || news.late_answer == LateAnswer::was_in_force) {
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
    const Quantity open = order->legs.front().quantity - order->lots_before - order->lots;
    if (!order->has_ended && (order->resting == 0 || open <= order->cancelled_lots)) {
        order->amends_from = std::exchange(order->may_lack_amends, false) ? 1 : 0;
        if (order->amends_from != 0) return;
        Report cancelled = report_on(order->legs.front(), ReportKind::cancelled);
        cancelled.quantity -= static_cast<std::int32_t>(order->lots_before + order->lots);
        cancelled.cause_number = raw(order->cause);
        tell(order, cancelled, reports);
    }
    note_heard_out(order);
}

}  // namespace headroom::lookup
