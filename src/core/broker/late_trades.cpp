#include "broker/late_trades.h"

namespace headroom::broker {
namespace {

using adapter::Event;

// An adapter that still counts as hearing shard 0 has by then heard of any change.
constexpr Duration heard_within = 2 * reference_silence_max;

// It names no order and has no lots, so that dismissing it changes nothing.
Event notice_of(const Event& trade, std::string_view change) {
    return {.news = adapter::News::unreadable,
            .trade = trade.trade + "/booked",
            .account = trade.account,
            .security = trade.security,
            .side = trade.side,
            .cause = fmt::format("its {} lots at {} were passed on while {}", trade.quantity,
                                 to_double(trade.price), change)};
}

}  // namespace

bool may_precede(const Event& trade, const Cutoff* cutoff, bool is_split) {
    if (cutoff == nullptr || cutoff->time_s == 0) return false;
    if (trade.time_s != 0)
        return trade.time_s - trade.clock_lead_s < cutoff->time_s + (is_split ? 0 : 1);
    return cutoff->first_later_date == Date::unknown || date_of(trade) < cutoff->first_later_date;
}

Date date_of(const Event& trade) {
    const std::string text = fmt::format("{:04}-{:02}-{:02}", trade.day / 10'000,
                                         trade.day / 100 % 100, trade.day % 100);
    return parse_date(text).value_or(Date::unknown);
}

bool LateTrades::may_be_late(const Event& trade) {
    const bool has_splits = !stated_.splits.empty() || !inherited_.splits.empty();
    const auto id = has_splits ? securities_.find(trade.security) : std::nullopt;
    return std::ranges::any_of(std::array{&stated_, &inherited_}, [&](const Cutoffs* cutoffs) {
        return may_precede(trade, &cutoffs->load) ||
               may_precede(trade, cutoffs->departure_of(trade.account)) ||
               (id && may_precede(trade, cutoffs->split_of(reference_.contract(*id).underlying),
                                  /*is_split=*/true));
    });
}

bool LateTrades::is_new(const Cutoff& cutoff, const Cutoff* known) const {
    return cutoff.edition > reference_.edition() &&
           (known == nullptr || known->edition != cutoff.edition);
}

// The ledgers themselves hold a fill that comes between a split and the stock's next price.
std::vector<Event> LateTrades::on_stated(const Cutoffs& cutoffs) {
    const bool is_loaded = is_new(cutoffs.load, &stated_.load);
    if (is_loaded) {
        // Its time is by the operator's clock, which may be behind.
        inherited_ = {.load = cutoffs.load};
        inherited_.load.time_s = std::max(cutoffs.load.time_s, answered_s_);
    }
    std::vector<Event> notices;
    for (const auto& [at, trade] : unconfirmed_) {
        const Cutoff* departure = cutoffs.departure_of(trade.account);
        if (departure != nullptr && is_new(*departure, stated_.departure_of(trade.account))) {
            notices.push_back(notice_of(trade, "its account was replaced, and may be unbooked"));
        } else if (is_loaded && may_precede(trade, &inherited_.load)) {
            notices.push_back(notice_of(trade, "a statement was loaded, and may count twice"));
        }
    }
    if (is_loaded) unconfirmed_.clear(), former_symbols_ = {};
    has_heard_since_ = has_heard_since_ || cutoffs != stated_;
    stated_ = cutoffs;
    return notices;
}

std::vector<Event> LateTrades::on_renamed(const std::vector<std::string>& symbols, bool is_load,
                                          std::int64_t wall_s) {
    const Date date = reference_.date();
    const Cutoff now{reference_.edition(), is_load || date == Date::unknown ? date : date + 1,
                     wall_s};
    FormerSymbols taken;
    for (const std::string& symbol : symbols) {
        const bool is_taken = reference_.find_instrument(symbol).has_value();
        if (is_taken) taken.all.emplace_back(symbol, now);
        // A load may rename very many, and has a cutoff of its own.
        if (is_taken || !is_load) former_symbols_.all.emplace_back(symbol, now);
    }
    std::vector<Event> notices;
    for (const auto& [at, trade] : unconfirmed_) {
        if (taken.cutoff_of(trade.security) != nullptr && !RequestName::is_signed(trade.id))
            notices.push_back(notice_of(trade, "its symbol changed hands, and may be the other's"));
    }
    return notices;
}

void LateTrades::on_booked(Instant now, Event trade) {
    unconfirmed_.push_back({now, std::move(trade)});
    ++unconfirmed_end_;
}

void LateTrades::on_answered(std::int64_t wall_s) {
    answered_s_ = wall_s;
    has_answered_ = true;
    has_heard_since_ = false;
    unconfirmed_.clear();
}

void LateTrades::on_tick(Instant now, ReferenceHeard heard) {
    if (!heard.is_current) return;
    has_answered_ = has_answered_ && heard.day_closed;
    // A time from before the last boot may be any.
    const auto is_old = [&](Instant at) { return at > now || now - at > heard_within; };
    while (!has_answered_ && !unconfirmed_.empty() && is_old(unconfirmed_.front().at)) {
        unconfirmed_.pop_front();
    }
}

LateTrades::Saved LateTrades::save() const {
    Saved saved = save_the_rest();
    saved.unconfirmed.assign(unconfirmed_.begin(), unconfirmed_.end());
    return saved;
}

void LateTrades::restore(Saved saved) {
    stated_ = std::move(saved.stated);
    inherited_ = std::move(saved.inherited);
    unconfirmed_.assign(saved.unconfirmed.begin(), saved.unconfirmed.end());
    unconfirmed_end_ = unconfirmed_.size();
    has_answered_ = saved.has_answered;
    has_heard_since_ = saved.has_heard_since;
    answered_s_ = saved.answered_s;
    former_symbols_ = std::move(saved.former_symbols);
}

}  // namespace headroom::broker
