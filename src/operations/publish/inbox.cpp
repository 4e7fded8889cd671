#include "publish/inbox.h"

#include <utility>

#include "model/figures.h"
#include "model/implied.h"
#include "model/run.h"

namespace headroom::publish {
namespace {

constexpr double price_max = 1e9;

// A load that takes a dividend back has the source's price again. A new day alone doesn't.
bool is_nearer(Price stated, Price given, Price in_its_place) {
    return std::abs(stated.micros - given.micros) < std::abs(stated.micros - in_its_place.micros);
}

// The places that were relabelled, or given to another, after `known` was current.
std::set<std::uint32_t> turned_since(const Reference& known, const Reference& later) {
    Extent first = later.extent();
    first.turns = known.extent().turns;
    std::set<std::uint32_t> places;
    for (const Turn& turn : later.since(first).turns) places.insert(index_of(turn.id));
    return places;
}

}  // namespace

void Inbox::follow(std::shared_ptr<const Reference> reference, std::vector<AwaitedPrice> awaited) {
    const std::lock_guard lock(mutex_);
    take(std::move(reference), std::move(awaited));
}

void Inbox::confirm(std::shared_ptr<const Reference> reference, std::vector<AwaitedPrice> awaited) {
    const std::lock_guard lock(mutex_);
    const auto has_value = [&](const Quote& quote) {
        return quote.price != market_price && reference_->is_listed(quote.underlying);
    };
    const auto symbol_of = [&](const Quote& quote) {
        return reference_->instrument(quote.underlying).symbol;
    };
    const auto turned =
        reference_ ? turned_since(*reference_, *reference) : std::set<std::uint32_t>{};
    const auto has_moved = [&](const Quote& quote) {
        return has_value(quote) && !turned.contains(index_of(quote.underlying)) &&
               reference->find_instrument(symbol_of(quote)) != quote.underlying;
    };
    if (reference_ && (reference->instruments().size() < quotes_.size() ||
                       reference->extent().turns < reference_->extent().turns ||
                       std::ranges::any_of(quotes_, has_moved))) {
        for (const Quote& quote : quotes_) {
            if (!has_value(quote) || quote.is_inherited()) continue;
            early_[symbol_of(quote)] = reference_->contract(quote.underlying).is_option()
                                           ? Early{.volatility = to_double(quote.price)}
                                           : Early{.price = quote.given};
        }
        reference_.reset();
        quotes_.clear();
        renamed_.clear();
        readings_ = {};
        underpriced_.clear();
        changed_.clear();
        voids_rest_ = true;
    }
    edition_heard_ = reference->edition();
    for (Quote& quote : quotes_) quote.edition = std::min(quote.edition, edition_heard_);
    take(std::move(reference), std::move(awaited));
}

void Inbox::take(std::shared_ptr<const Reference> reference, std::vector<AwaitedPrice> awaited) {
    awaited_ = std::move(awaited);
    std::ranges::sort(awaited_, {}, &AwaitedPrice::underlying);
    const auto before = std::exchange(reference_, std::move(reference));
    quotes_.resize(reference_->instruments().size());
    if (!before) return take_early();
    if (before != reference_) note_renames(*before);
    if (before->edition() == reference_->edition()) return;
    for (Quote& quote : quotes_) {
        if (quote.price == market_price || !reference_->is_listed(quote.underlying)) continue;
        const Contract& contract = reference_->contract(quote.underlying);
        if (contract.superseded_price() != quote.outlived) quote.outlived = {};
        if (contract.superseded_price() != Price{} ||
            is_nearer(contract.opening_price, quote.given, quote.price)) {
            set_price(quote.underlying, quote.given);
        }
        if (contract.is_option()) restate(quote, before->contract(quote.underlying));
    }
}

// An operator's volatility replaces an older one. That makes it no more the caller's than that was.
void Inbox::restate(Quote& option, const Contract& before) {
    const InstrumentId id = option.underlying;
    const Contract& contract = reference_->contract(id);
    const bool is_inherited = option.is_inherited();
    const bool is_older = is_inherited || option.edition < reference_->edition_of(id);
    if (!(is_older && contract.volatility != before.volatility) && !was_misread(option, before))
        return;
    readings_.settle(id, contract);
    set_volatility(id, contract.volatility);
    if (is_inherited) option.low_bits = prices::Remark::inherited_bit;
}

void Inbox::hear_of(std::uint32_t edition) {
    const std::lock_guard lock(mutex_);
    edition_heard_ = edition;
}

bool Inbox::may_be_outdated_by(std::uint32_t edition) const {
    const std::lock_guard lock(mutex_);
    return has_volatilities_ && reference_->edition() < edition;
}

void Inbox::note_renames(const Reference& before) {
    for (const Quote& quote : quotes_) {
        const InstrumentId id = quote.underlying;
        if (quote.price == market_price || !before.is_listed(id) || !reference_->is_listed(id))
            continue;
        const std::string& former = before.instrument(id).symbol;
        if (former != reference_->instrument(id).symbol) {
            former_symbols_[former] = id;
            renamed_.insert(id);
        }
    }
}

// Once the source has used the new symbol, it may give the old one to another company.
std::optional<InstrumentId> Inbox::find(std::string_view symbol) {
    const auto id = reference_->find_instrument(symbol);
    if (id) {
        renamed_.erase(*id);
        return id;
    }
    const auto former = former_symbols_.find(symbol);
    const bool stands = former != former_symbols_.end() && renamed_.contains(former->second) &&
                        reference_->is_listed(former->second);
    return stands ? std::optional(former->second) : std::nullopt;
}

// The source had split the stock before the books did, so the price was read at the old strike.
bool Inbox::was_misread(const Quote& option, const Contract& before) const {
    const Contract& contract = reference_->contract(option.underlying);
    const double ratio = in_delivered_units(before).strike / in_delivered_units(contract).strike;
    if (option.implied_at == Price{} || ratio == 1) return false;
    const Price price = reference_->contract(contract.underlying).opening_price;
    return awaiting(contract.underlying, price_near(to_double(price) * ratio), price)
        .is_met_by(option.implied_at);
}

// Options come last, as their prices need their underlyings'.
void Inbox::take_early() {
    const auto early = std::exchange(early_, {});
    for (const bool is_option : {false, true}) {
        for (const auto& [symbol, value] : early) {
            const auto id = reference_->find_instrument(symbol);
            if (!id || reference_->contract(*id).is_option() != is_option) continue;
            if (value.price) take_price(symbol, *value.price);
            if (value.volatility) take_volatility(symbol, *value.volatility);
            if (value.is_confirmed) take_confirmation(symbol);
        }
    }
}

// Null if there are more symbols than any cluster has.
Inbox::Early* Inbox::early_for(std::string_view symbol) {
    if (const auto found = early_.find(symbol); found != early_.end()) return &found->second;
    return early_.size() < instruments_max ? &early_[std::string(symbol)] : nullptr;
}

void Inbox::inherit(std::span<const UnderlyingPrice> volatilities) {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, padding, tick] : volatilities) {
        if (!reference_->is_listed(id) || (is_priced(id) && !quotes_[index_of(id)].is_inherited()))
            continue;
        set_price(id, tick);
        quotes_[index_of(id)].low_bits = prices::Remark::inherited_bit;
    }
}

void Inbox::inherit_outlived(std::span<const Price> heard, std::span<const InstrumentId> noted) {
    const std::lock_guard lock(mutex_);
    const auto outlive = [&](InstrumentId id) {
        Quote& quote = quotes_[index_of(id)];
        quote.outlived = reference_->contract(id).superseded_price();
        if (is_priced(id)) set_price(id, quote.given);
    };
    for (std::uint32_t index = 0; index < std::min(heard.size(), quotes_.size()); ++index) {
        const InstrumentId id = reference_->id_at(index);
        const Contract& contract = reference_->contract(id);
        const Price old = contract.superseded_price();
        // A price further off may be an earlier statement's. The books have it if it was a trade.
        if (old != Price{} && heard[index] != old && heard[index] != contract.opening_price &&
            !leaves_superseded(contract, heard[index])) {
            outlive(id);
        }
    }
    for (const InstrumentId id : noted) {
        if (reference_->is_listed(id)) outlive(id);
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
    quote.given = price;
    const Price old = contract.superseded_price();
    if (old != Price{} && old != quote.outlived && is_in_present_shares(id, price)) {
        if (leaves_superseded(contract, price)) {
            quote.outlived = old;
        } else {
            price = contract.opening_price;
        }
    }
    if (quote.confirmed &&
        (quote.underlying != id ||
         !model::Scale::of(contract).is_near(*quote.confirmed, model::figure_of(contract, price),
                                             model::sudden_ranges))) {
        quote.confirmed.reset();
    }
    if (!contract.is_option()) {
        const Price before = is_priced(id) ? quote.price : contract.opening_price;
        for (const auto& each : readings_.on_price(contract, before, price)) take_unproved(each);
    }
    has_volatilities_ = has_volatilities_ || contract.is_option();
    quote.underlying = id;
    quote.price = price;
    quote.implied_at = {};
    quote.discount = 0;
    quote.low_bits = 0;
    underpriced_.erase(id);
    make_new(id);
}

void Inbox::make_new(InstrumentId id) {
    if (!std::exchange(quotes_[index_of(id)].is_new, true)) changed_.push_back(index_of(id));
}

void Inbox::take_unproved(const Readings::Unproved& unproved) {
    const auto& [id, instead] = unproved;
    if (!reference_->is_listed(id)) return;
    if (instead) {
        auto later = underpriced_.extract(id);
        set_volatility(id, instead->volatility);
        underpriced_.insert(std::move(later));
        if (instead->underpriced) underpriced_.emplace(id, *instead->underpriced);
    }
    quotes_[index_of(id)].low_bits = prices::Remark::unproved_bit;
    make_new(id);
}

Contract Inbox::as_quoted(InstrumentId option) const {
    return model::at_tick(reference_->contract(option),
                          is_priced(option) ? quotes_[index_of(option)].price : Price{});
}

// The volatility stays, as none is right, and a faint one would spare writers their margin.
void Inbox::take_discount(InstrumentId option, Price underlying, Price price) {
    Quote& quote = quotes_[index_of(option)];
    const Contract contract = as_quoted(option);
    const double discount = model::value_of(contract, underlying) - to_double(price);
    if (!(discount > 0)) return;
    const bool is_unproved = is_priced(option) && quote.low_bits != 0;
    set_volatility(option, contract.volatility);
    if (is_unproved) quote.low_bits = prices::Remark::unproved_bit;
    quote.discount = float_above(discount);
    underpriced_[option] = {price, quote.discount};
}

// The underlying's price may have been a bad print, and its discount must not outlive that.
void Inbox::follow_discounts() {
    for (const auto& [id, quoted] : underpriced_) {
        if (!reference_->is_listed(id)) continue;
        Quote& quote = quotes_[index_of(id)];
        const Contract contract = model::at_tick(reference_->contract(id), quote.price);
        const Quote& underlying = quotes_[index_of(contract.underlying)];
        if (!underlying.is_new) continue;
        const double now = model::value_of(contract, underlying.price) - to_double(quoted.price);
        const float discount = now > 0 ? std::min(float_above(now), quoted.discount) : 0;
        if (std::exchange(quote.discount, discount) != discount) make_new(id);
    }
}

bool Inbox::is_priced(InstrumentId id) const {
    const Quote& quote = quotes_[index_of(id)];
    return quote.underlying == id && quote.price != market_price;
}

// An option's strike is in the books' shares, and after a split the source may still quote others.
bool Inbox::is_in_present_shares(InstrumentId underlying, Price price) const {
    const auto found =
        std::ranges::lower_bound(awaited_, underlying, {}, &AwaitedPrice::underlying);
    return found == awaited_.end() || found->underlying != underlying || found->is_met_by(price);
}

FeedResult Inbox::put_price(Instant now, std::string_view symbol, Price price) {
    const std::lock_guard lock(mutex_);
    if (std::abs(to_double(price)) > price_max || !can_be_mark(price)) return FeedResult::bad_price;
    price = in_millionths(price);
    if (!reference_) {
        Early* early = early_for(symbol);
        if (early == nullptr) return FeedResult::unknown_symbol;
        *early = {.price = price};
        return FeedResult::taken;
    }
    return take_price(symbol, price, now);
}

FeedResult Inbox::take_price(std::string_view symbol, Price price, Instant alive_at) {
    const auto id = find(symbol);
    if (!id) return FeedResult::unknown_symbol;
    const Contract& contract = reference_->contract(*id);
    // Sources send 0 for "no quote", and that would put every holder in deficit.
    if (price <= Price{} && contract.kind != InstrumentKind::future) return FeedResult::bad_price;
    if (contract.is_option()) return take_option_price(*id, price);
    set_price(*id, price);
    alive_at_ = std::max(alive_at_, alive_at);
    return FeedResult::taken;
}

FeedResult Inbox::take_option_price(InstrumentId id, Price price) {
    const Contract contract = as_quoted(id);
    if (!is_priced(contract.underlying) ||
        !is_in_present_shares(contract.underlying, quotes_[index_of(contract.underlying)].price))
        return FeedResult::no_underlying_price;
    const Price underlying = quotes_[index_of(contract.underlying)].price;
    const auto volatility = model::implied_volatility(contract, underlying, price);
    if (!volatility) {
        take_discount(id, underlying, price);
        return FeedResult::no_volatility_fits;
    }
    Readings::Worth before{contract.volatility};
    if (const auto found = underpriced_.find(id); found != underpriced_.end())
        before.underpriced = found->second;
    readings_.on_quote(id, contract, price, *volatility, before);
    set_volatility(id, *volatility);
    quotes_[index_of(id)].implied_at = underlying;
    quotes_[index_of(id)].edition = edition_heard_;
    return FeedResult::taken;
}

FeedResult Inbox::put_volatility(std::string_view symbol, double volatility) {
    const std::lock_guard lock(mutex_);
    if (reference_) return take_volatility(symbol, volatility);
    Early* early = early_for(symbol);
    if (early == nullptr) return FeedResult::unknown_symbol;
    early->volatility = volatility;
    early->is_confirmed = false;
    return FeedResult::taken;
}

FeedResult Inbox::take_volatility(std::string_view symbol, double volatility) {
    const auto id = find(symbol);
    if (!id) return FeedResult::unknown_symbol;
    Contract contract = reference_->contract(*id);
    if (!contract.is_option()) return FeedResult::not_an_option;
    contract.volatility = volatility;
    if (!check_contract(contract)) return FeedResult::bad_volatility;
    readings_.settle(*id, contract);
    set_volatility(*id, volatility);
    quotes_[index_of(*id)].edition = edition_heard_;
    return FeedResult::taken;
}

FeedResult Inbox::put_confirmation(std::string_view symbol) {
    const std::lock_guard lock(mutex_);
    if (reference_) return take_confirmation(symbol);
    const auto early = early_.find(symbol);
    if (early == early_.end()) return FeedResult::nothing_published;
    early->second.is_confirmed = true;
    return FeedResult::taken;
}

FeedResult Inbox::take_confirmation(std::string_view symbol) {
    const auto id = find(symbol);
    if (!id) return FeedResult::unknown_symbol;
    if (!is_priced(*id)) return FeedResult::nothing_published;
    Quote& quote = quotes_[index_of(*id)];
    quote.confirmed = model::figure_of(reference_->contract(*id), quote.price);
    readings_.settle(*id, reference_->contract(*id));
    make_new(*id);
    return FeedResult::taken;
}

void Inbox::put_heartbeat(Instant now) {
    const std::lock_guard lock(mutex_);
    alive_at_ = std::max(alive_at_, now);
}

Inbox::Taken Inbox::take_ticks(std::vector<prices::Tick>& ticks) {
    ticks.clear();
    const std::lock_guard lock(mutex_);
    follow_discounts();
    for (const std::uint32_t index : changed_) {
        Quote& quote = quotes_[index];
        const auto remark =
            prices::Remark::of(quote.confirmed.has_value(), quote.discount, quote.low_bits);
        ticks.push_back({quote.underlying, remark.bits, quote.price});
        quote.is_new = false;
    }
    changed_.clear();
    return {alive_at_, std::exchange(voids_rest_, false)};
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

std::vector<UnderlyingPrice> Inbox::revisited() const {
    std::vector<UnderlyingPrice> all;
    const std::lock_guard lock(mutex_);
    for (const Quote& quote : quotes_) {
        if (quote.outlived == Price{} || !reference_->is_listed(quote.underlying)) continue;
        if (!leaves_superseded(reference_->contract(quote.underlying), quote.price))
            all.push_back({quote.underlying, 0, quote.outlived});
    }
    return all;
}

std::size_t Inbox::volatilities_waiting() const {
    const std::lock_guard lock(mutex_);
    return std::ranges::count_if(changed_, [&](std::uint32_t index) {
        return reference_->contract(reference_->id_at(index)).is_option();
    });
}

}  // namespace headroom::publish
