#include "publish/inbox.h"

#include <utility>

#include "model/run.h"

namespace headroom::publish {
namespace {

constexpr double price_max = 1e9;
constexpr double volatility_min = 1e-4;
constexpr double volatility_max = 10;

// The value rises with the volatility, so halving finds it.
std::optional<double> implied_volatility(Contract option, Price underlying_price, Price price) {
    const auto is_dearer_at = [&](double volatility) {
        option.volatility = volatility;
        return price_near(model::value_of(option, underlying_price)) >= price;
    };
    double low = volatility_min;
    double high = volatility_max;
    if (is_dearer_at(low) || !is_dearer_at(high)) return std::nullopt;
    while (high - low > 1e-6) {
        const double middle = (low + high) / 2;
        (is_dearer_at(middle) ? high : low) = middle;
    }
    return std::round(high * 1e4) / 1e4;
}

}  // namespace

void Inbox::follow(std::shared_ptr<const Reference> reference) {
    const std::lock_guard lock(mutex_);
    reference_.swap(reference);
    quotes_.resize(reference_->instruments().size());
}

bool Inbox::is_priced(InstrumentId id) const {
    const Quote& quote = quotes_[index_of(id)];
    return quote.underlying == id && quote.price != market_price;
}

FeedResult Inbox::put_price(Instant now, std::string_view symbol, Price price) {
    const std::lock_guard lock(mutex_);
    const auto id = reference_->find_instrument(symbol);
    if (!id) return FeedResult::unknown_symbol;
    const Contract& contract = reference_->contract(*id);
    // Sources send 0 for "no quote", and that would put every holder in deficit.
    if (std::abs(to_double(price)) > price_max ||
        (price <= Price{} && contract.kind != InstrumentKind::future)) {
        return FeedResult::bad_price;
    }
    Quote& quote = quotes_[index_of(contract.underlying)];
    if (contract.is_option()) {
        if (!is_priced(contract.underlying)) return FeedResult::no_underlying_price;
        const auto volatility = implied_volatility(contract, quote.price, price);
        if (!volatility) return FeedResult::no_volatility_fits;
        volatilities_[*id] = *volatility;
        return FeedResult::taken;
    }
    quote.underlying = *id;
    quote.price = price;
    if (!std::exchange(quote.is_new, true)) changed_.push_back(index_of(*id));
    alive_at_ = std::max(alive_at_, now);
    return FeedResult::taken;
}

FeedResult Inbox::put_volatility(std::string_view symbol, double volatility) {
    const std::lock_guard lock(mutex_);
    const auto id = reference_->find_instrument(symbol);
    if (!id) return FeedResult::unknown_symbol;
    Contract contract = reference_->contract(*id);
    if (!contract.is_option()) return FeedResult::not_an_option;
    contract.volatility = volatility;
    if (!check_contract(contract)) return FeedResult::bad_volatility;
    volatilities_[*id] = volatility;
    return FeedResult::taken;
}

void Inbox::put_heartbeat(Instant now) {
    const std::lock_guard lock(mutex_);
    alive_at_ = std::max(alive_at_, now);
}

Instant Inbox::take_ticks(std::vector<prices::Tick>& ticks) {
    ticks.clear();
    const std::lock_guard lock(mutex_);
    for (const std::uint32_t index : changed_) {
        ticks.push_back({quotes_[index].underlying, 0, quotes_[index].price});
        quotes_[index].is_new = false;
    }
    changed_.clear();
    return alive_at_;
}

std::vector<std::string> Inbox::unpriced() const {
    std::vector<std::string> symbols;
    const std::lock_guard lock(mutex_);
    for (std::uint32_t index = 0; index < quotes_.size(); ++index) {
        const InstrumentId id = reference_->id_at(index);
        const Contract& contract = reference_->contract(id);
        if (!is_priced(id) && !contract.is_option() && contract.retired == 0) {
            symbols.push_back(reference_->instrument(id).symbol);
        }
    }
    return symbols;
}

Volatilities Inbox::take_volatilities() {
    const std::lock_guard lock(mutex_);
    volatilities_taken_ += volatilities_.size();
    return std::exchange(volatilities_, {});
}

void Inbox::set_volatilities_left(std::size_t count) {
    const std::lock_guard lock(mutex_);
    volatilities_taken_ = count;
}

std::size_t Inbox::volatilities_waiting() const {
    const std::lock_guard lock(mutex_);
    return volatilities_.size() + volatilities_taken_;
}

}  // namespace headroom::publish
