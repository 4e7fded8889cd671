#include "publish/inbox.h"

#include <utility>

#include "model/implied.h"

namespace headroom::publish {
namespace {

constexpr double price_max = 1e9;

}  // namespace

void Inbox::follow(std::shared_ptr<const Reference> reference) {
    const std::lock_guard lock(mutex_);
    reference_.swap(reference);
    quotes_.resize(reference_->instruments().size());
    if (!reference || reference->edition() == reference_->edition()) return;
    for (const Quote& quote : quotes_) {
        if (quote.price == market_price || !reference_->is_listed(quote.underlying)) continue;
        const Contract& contract = reference_->contract(quote.underlying);
        if (contract.superseded_price() != Price{}) set_price(quote.underlying, quote.price);
        if (contract.is_option() &&
            contract.volatility != reference->contract(quote.underlying).volatility) {
            set_volatility(quote.underlying, contract.volatility);
        }
    }
}

void Inbox::inherit(std::span<const UnderlyingPrice> volatilities) {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, padding, tick] : volatilities) {
        if (reference_->is_listed(id) && !is_priced(id)) set_price(id, tick);
    }
}

// A tick of zero would mean that it has none.
void Inbox::set_volatility(InstrumentId id, double volatility) {
    set_price(id, std::max(price_near(volatility), Price{1}));
}

// A source repeats the last close until there is a trade, but the books have the dividend already.
void Inbox::set_price(InstrumentId id, Price price) {
    const Contract& contract = reference_->contract(id);
    Quote& quote = quotes_[index_of(id)];
    const Price old = contract.superseded_price();
    if (old != Price{} && old != quote.outlived && price != contract.opening_price) {
        const auto distance = [&](Price other) { return std::abs(other.micros - old.micros); };
        if (4 * distance(price) < distance(contract.opening_price)) {
            price = contract.opening_price;
        } else {
            quote.outlived = old;
        }
    }
    quote.underlying = id;
    quote.price = price;
    if (!std::exchange(quote.is_new, true)) changed_.push_back(index_of(id));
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
    const Quote& quote = quotes_[index_of(contract.underlying)];
    if (contract.is_option()) {
        if (!is_priced(contract.underlying)) return FeedResult::no_underlying_price;
        const auto volatility = model::implied_volatility(contract, quote.price, price);
        if (!volatility) return FeedResult::no_volatility_fits;
        set_volatility(*id, *volatility);
        return FeedResult::taken;
    }
    set_price(*id, price);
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
    set_volatility(*id, volatility);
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

std::size_t Inbox::volatilities_waiting() const {
    const std::lock_guard lock(mutex_);
    return std::ranges::count_if(changed_, [&](std::uint32_t index) {
        return reference_->contract(reference_->id_at(index)).is_option();
    });
}

}  // namespace headroom::publish
