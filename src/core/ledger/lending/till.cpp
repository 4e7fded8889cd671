#include "ledger/lending/till.h"

#include "ledger/tuning.h"
#include "protocol/settings.h"

namespace headroom::ledger {
namespace {

// If the leader is this far behind, the lender stops.
constexpr std::size_t loans_unbooked_max = 1 << 15;
constexpr std::size_t scenario_loans_unbooked_max = 1 << 11;
// Money is cheaper to account for, and serves the next orders too. So it is lent while there is so
// many times the need.
constexpr int ample_needs = 4;
// The leader's thread may have lost its core, and other accounts' orders are waiting.
constexpr int lock_tries = 512;

// A first order gets this much more, or each small move against it would be a debt to report.
constexpr std::int64_t first_extra_one_in = 3;

// Some is always left, since the next order may come to any gateway.
Money amount_for(const LoanAsk& ask, Money cash) {
    if (cash < ask.need) return {};
    const Money wished = std::max(ask.want, ask.need) - ask.need;
    const Money beyond{(cash - ask.need).micros / tuning::extra_one_in};
    return ask.need + std::min(wished, beyond);
}

// The most that is missing in any scenario, and where.
std::pair<float, std::uint16_t> scarcest(const ByScenario& lack, const model::RoughLosses& spare) {
    const float most = model::most_of([&](std::size_t s) { return lack[s] - spare[s]; });
    std::uint16_t scenario = 0;
    while (most > 0 && scenario + 1U < scenarios_max && lack[scenario] - spare[scenario] < most)
        ++scenario;
    return {most, scenario};
}

}  // namespace

Till::Till(ShardPlaces places, std::size_t accounts_max)
    : places_(std::move(places)),
      accounts_max_(accounts_max),
      cash_(places_.count_among(accounts_max) + 1),
      loans_(std::min(loans_unbooked_max, 256 * cash_.size())),
      drawer_places_(cash_.size()),
      scenario_loans_(std::min(scenario_loans_unbooked_max, 64 * cash_.size())),
      askers_(gateways_max) {}

void Till::set_places(ShardPlaces places) {
    const std::lock_guard lock(term_mutex_);
    places_ = std::move(places);
    const std::size_t size = places_.count_among(accounts_max_) + 1;
    if (size <= cash_.size()) return;
    cash_ = decltype(cash_)(size);
    drawer_places_ = decltype(drawer_places_)(size);
}

void Till::open(std::uint64_t epoch) {
    const std::lock_guard lock(term_mutex_);
    for (auto& cash : cash_) cash.store(0);
    loans_.reset();
    for (auto& place : drawer_places_) place.store(nullptr);
    drawers_.clear();
    scenario_loans_.reset();
    cards_.reset();
    barred_.clear();
    epoch_.store(epoch);
}

Cards& Till::add_cards(std::size_t instruments) {
    auto cards = std::make_unique<Cards>(cash_.size(), instruments);
    const std::lock_guard lock(term_mutex_);
    cards_ = std::move(cards);
    return *cards_;
}

// If it slept, the lender would have to wake it while an order waits.
void Till::fence() {
    std::unique_lock lock(term_mutex_, std::defer_lock);
    for (int tries = 0; tries < lock_tries && !lock.try_lock(); ++tries) continue;
    if (!lock) lock.lock();
}

void Till::bar(std::vector<Incarnation> gateways) {
    const std::lock_guard lock(term_mutex_);
    barred_.swap(gateways);
}

void Till::put(AccountId account, Money amount) { cash_of(account).fetch_add(amount.micros); }

Money Till::take(AccountId account, Money most) {
    auto& cash = cash_of(account);
    std::int64_t seen = cash.load();
    while (!cash.compare_exchange_weak(seen, seen - std::min(seen, most.micros))) continue;
    return {std::min(seen, most.micros)};
}

Money Till::take_for(Incarnation gateway, AccountId account, Money want) {
    if (std::ranges::count(barred_, gateway) != 0) return {};
    return take(account, amount_for({.want = want}, Money{cash_of(account).load()}));
}

Drawer& Till::drawer_of(AccountId account) {
    std::atomic<Drawer*>& place = drawer_places_[places_.place_of(account)];
    if (place.load(std::memory_order_relaxed) == nullptr) place.store(&drawers_.emplace_back());
    return *place.load(std::memory_order_relaxed);
}

Money Till::lend_money(const LoanAsk& ask) {
    auto& cash = cash_of(ask.account);
    std::int64_t seen = cash.load();
    Money amount;
    do {
        amount = loans_.write_available() == 0 ? Money{} : amount_for(ask, Money{seen});
    } while (amount != Money{} && !cash.compare_exchange_weak(seen, seen - amount.micros));
    if (amount != Money{}) loans_.push({ask.incarnation, ask.account, amount});
    return amount;
}

// Money makes up what the drawer lacks.
void Till::lend_by_scenario(const LoanAsk& ask, const ByScenario& lack, Drawer& drawer,
                            LoanReply& reply) {
    std::unique_lock lock(drawer.mutex, std::defer_lock);
    for (int tries = 0; tries < lock_tries && !lock.try_lock(); ++tries) continue;
    if (!lock || scenario_loans_.write_available() == 0) {
        reply.amount = lend_money(ask);
        return;
    }
    const auto [most, scenario] = scarcest(lack, drawer.spare);
    if (const float missing = std::max(most, lack.slope - drawer.slope); !(missing <= 0)) {
        reply.scenario = scenario;
        reply.spare = most > 0 ? drawer.spare[scenario] : -1;
        LoanAsk rest = ask;
        rest.need = rest.want = std::min(ask.need, money_above(missing * (1 + 1e-5) + lack.step));
        reply.amount = lend_money(rest);
        if (reply.amount == Money{} || reply.amount == ask.need) return;
    }
    ScenarioLoan loan{ask.incarnation, ask.number, ask.account, lack};
    take_out(loan.amounts, reply.amount);
    const ByScenario& lent = loan.amounts;
    drawer.fill([&](std::size_t s) { return (drawer.spare[s] - lent[s]) * (1 - 0x1p-23F); },
                float_below(drawer.slope - lent.slope));
    ++drawer.loans;
    scenario_loans_.push(loan);
    reply.by_scenario = 1;
    reply.spare = -model::most_of([&](std::size_t s) {
        const float left = drawer.spare[s];
        return lent[s] > 0 ? -left : -HUGE_VALF;
    });
    if (reply.spare == HUGE_VALF) reply.spare = 0;
}

// The leader can hear of a loan before the gateway does, and so before any report of its use.
std::optional<LoanReply> Till::lend(const LoanAsk& ask, const ByScenario* lack) {
    const std::lock_guard lock(term_mutex_);
    Asker& asker = askers_[gateway_of(ask.incarnation)];
    if (!is_open() || ask.epoch != epoch_.load() ||
        (asker.incarnation == ask.incarnation && ask.number <= asker.number)) {
        return std::nullopt;
    }
    asker = {ask.incarnation, ask.number};
    LoanReply reply{ask.shard, ask.account, ask.incarnation, ask.number};
    if (ask.need < Money{} || ask.want < Money{} || !places_.has(ask.account) ||
        places_.place_of(ask.account) >= cash_.size()) {
        return reply;
    }
    if (std::ranges::count(barred_, ask.incarnation) != 0) return reply;

    const std::size_t place = places_.place_of(ask.account);
    if (cards_ && ask.need <= money_max && loans_.write_available() != 0) {
        if (const auto cashed = cards_->cash(place, ask.need)) {
            put(ask.account, cashed->cash);
            LoanAsk first = ask;
            first.need = first.want =
                std::min(ask.need + Money{ask.need.micros / first_extra_one_in}, cashed->cash);
            reply.amount = lend_money(first);
            reply.left = cashed->cash - reply.amount;
            reply.spare = HUGE_VALF;
            reply.terms = cashed->terms;
            return reply;
        }
    }
    const auto& cash = cash_of(ask.account);
    Drawer* drawer = drawer_places_[places_.place_of(ask.account)].load();
    const bool is_ample = ask.need != Money{} && cash.load() / ample_needs >= ask.need.micros;
    reply.spare = lack != nullptr ? -1 : HUGE_VALF;
    if (lack != nullptr && drawer != nullptr && !is_ample) {
        lend_by_scenario(ask, *lack, *drawer, reply);
    } else {
        reply.amount = lend_money(ask);
    }
    reply.left = Money{cash.load()};
    if (cards_) reply.terms = cards_->terms(place);
    return reply;
}

}  // namespace headroom::ledger
