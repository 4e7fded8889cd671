#include "gateway/price_guard.h"

#include "gateway/batches.h"
#include "gateway/bounds.h"
#include "model/figures.h"

namespace headroom::gateway {

PriceGuard::PriceGuard(Board& board, const Settings& settings, const prices::Digest& digest)
    : board_(board),
      digest_(digest),
      underlyings_(board.model),
      moments_(board.moves, underlyings_, digest, settings),
      large_sheets_(board, moments_, classes_, underlyings_) {}

void PriceGuard::set_stride(model::Underlyings::Slot slot, const Contract& underlying) {
    classes_.set_stride(slot, model::opening_stride(underlying));
    write_shared(board_.moves.strides[slot], float_above(classes_.stride(slot)));
}

void PriceGuard::extend(const Reference& reference, std::span<const Price> prices) {
    edition_ = reference.edition();
    const std::vector<InstrumentId> added = underlyings_.extend(reference, prices);
    for (const InstrumentId id : added) {
        const Contract& contract = reference.contract(id);
        const model::Underlyings::Slot slot = underlyings_.slot_of(id);
        InstrumentLine& line = board_.instruments[index_of(id)];
        publish<std::uint8_t>(line.exchange, exchange_of(board_.topology, id, contract));
        if (generation_of(id) != 0) {
            line.restricted = ~0U;
            board_.closable[index_of(id)] = 0;
        }
        publish(line.slot, slot);
        publish(line.cells, &underlyings_.cells(slot));
        board_.spans.add(index_of(id), model::stated_figure(contract));
        line.set(contract);
        publish(line.volatility,
                static_cast<float>(model::volatility_of(contract, prices[index_of(id)])));
        if (contract.is_option()) continue;
        board_.moves.exact[slot] = prices[index_of(id)];
        moments_.add(slot);
        set_stride(slot, contract);
        write_shared(board_.moves.guesses[slot], 0.0F);
    }
    board_.moves.slots = static_cast<std::uint32_t>(underlyings_.snapshot().size());
    volatility_moved_at_.resize(underlyings_.snapshot().size());
    // A check that has priced a place's last holder must find that out.
    ++board_.contracts_version;
    large_sheets_.on_new_strides();
    for (const InstrumentId id : added) {
        if (generation_of(id) != 0) board_.instruments[index_of(id)].generation = generation_of(id);
    }
    board_.instrument_count.store(static_cast<std::uint32_t>(underlyings_.instruments()));
}

void PriceGuard::revise(const Reference& reference, std::span<const InstrumentId> instruments,
                        std::span<const Price> prices) {
    edition_ = reference.edition();
    underlyings_.revise(reference, instruments);
    for (const InstrumentId id : instruments) {
        const Contract& contract = reference.contract(id);
        InstrumentLine& line = board_.instruments[index_of(id)];
        board_.spans.restate(index_of(id), model::stated_figure(contract));
        line.set(contract);
        publish(line.volatility,
                static_cast<float>(model::volatility_of(contract, prices[index_of(id)])));
        if (!contract.is_option()) set_stride(line.slot, contract);
    }
    ++board_.contracts_version;
    large_sheets_.on_new_strides();
}

// True if some open order may have to be marked again.
bool PriceGuard::set_volatility(InstrumentId option, Price tick) {
    InstrumentLine& line = board_.instruments[index_of(option)];
    const auto volatility = static_cast<float>(to_double(tick));
    const float before = line.volatility.load(std::memory_order_relaxed);
    if (tick <= Price{} || volatility == before || !line.is_option() || !line.is_for(option))
        return false;
    publish(line.volatility, volatility);
    moments_.on_volatility(option, line.specification(), before, volatility);
    if (!line.is_marked.load(std::memory_order_relaxed)) return false;
    publish(line.is_marked, false);
    volatility_moved_at_[line.slot] = moves_;
    return true;
}

// The same for any of them.
bool PriceGuard::set_figures(std::span<const Price> prices, std::span<const InstrumentId> ids) {
    constexpr model::Underlyings::Slot none = UINT32_MAX;
    std::array<model::Underlyings::Slot, tuning::batch_max> slots;
    float* shared = board_.moves.copy(0);
    Price* exact = board_.moves.exact.data();
    // A baseline x86-64 has no instruction to count bits.
    model::vectorised([&] {
        for (std::size_t place = 0; place < ids.size(); ++place) {
            const InstrumentId id = ids[place];
            slots[place] = underlyings_.is_underlying(id) ? underlyings_.own_slot(id) : none;
            if (slots[place] == none) {
                prefetch_to_write(&board_.instruments[index_of(id)]);
            } else {
                prefetch_to_write(&shared[slots[place]]);
                prefetch_to_read(&exact[slots[place]]);
                prefetch_to_read(&underlyings_.snapshot()[slots[place]]);
            }
        }
    });
    bool has_marked = false;
    for (std::size_t place = 0; place < ids.size(); ++place) {
        const Price price = prices[index_of(ids[place])];
        if (slots[place] == none) {
            has_marked |= set_volatility(ids[place], price);
        } else {
            exact[slots[place]] = price;
            write_shared(shared[slots[place]], underlyings_.move(slots[place], price));
        }
    }
    return has_marked;
}

PriceGuard::Moved PriceGuard::on_prices(std::span<const Price> prices,
                                        std::span<const InstrumentId> changed, FeedPlace place) {
    const FeedPlace before = std::exchange(place_, place);
    // A price may have gone and come back between two batches.
    const prices::Swing swing = digest_.swings.since(before, edition_);
    if (changed.empty() && (place == before || swing.is_still())) return {};
    ++moves_;
    bool has_volatilities = false;
    const bool is_gap = !changed.empty() && swing.strides() > bounds::gap_stretch;
    if (is_gap) {
        find_steps(prices, changed);
        find_leaps(prices, steps_);
    }
    in_batches(changed, [&](auto ids) { has_volatilities |= set_figures(prices, ids); });
    moments_.on_moved(place, is_gap);
    if (is_gap) find_jumps(steps_);
    return {classes_.take_due(digest_.swings, edition_), has_volatilities, is_gap};
}

MarkSpan PriceGuard::span_in(std::uint32_t shard, InstrumentId id) const {
    return gateway::span_of(board_, shard, id, instrument(id).specification(), mark(id));
}

// In a wild market some name gaps in every batch, and the others need no second look.
void PriceGuard::find_steps(std::span<const Price> prices, std::span<const InstrumentId> changed) {
    constexpr double least = 0.9 * std::min(bounds::gap_stretch, model::sudden_ranges);
    steps_.clear();
    model::vectorised([&] {
        for (const InstrumentId id : changed) {
            if (!underlyings_.is_underlying(id)) continue;
            const model::Underlyings::Slot slot = underlyings_.own_slot(id);
            const double step = to_double(prices[index_of(id)]) - underlyings_.snapshot()[slot];
            if (std::abs(step) >
                least * std::min<double>(underlyings_.stride(slot), strides()[slot]))
                steps_.push_back(id);
        }
    });
}

// A gap of a whole large market is no stray print, and would have all open orders marked at once.
void PriceGuard::find_leaps(std::span<const Price> prices, std::span<const InstrumentId> changed) {
    constexpr std::size_t market_names_min = 64;
    for (const InstrumentId id : changed) {
        if (!underlyings_.is_underlying(id)) continue;
        const model::Specification specification = instrument(id).specification();
        const model::Scale scale{specification.scan_range, specification.floor};
        const float from = mark(id).underlying;
        const auto to = static_cast<float>(to_double(prices[index_of(id)]));
        if (!scale.is_near(from, to, model::sudden_ranges))
            leaps_.emplace(underlyings_.own_slot(id), from);
    }
    if (leaps_.size() > std::max(market_names_min, underlyings_.snapshot().size() / 2))
        leaps_.clear();
}

// A holder loses at most its units times the discount, so that counts as a move of the underlying.
void PriceGuard::on_discount(InstrumentId option, float discount, FeedPlace place) {
    if (index_of(option) >= underlyings_.instruments()) return;
    const float grown = discount - this->discount(option);
    if (grown == 0) return;
    board_.spans.set_discount(index_of(option), discount);
    if (grown < 0) return;
    const model::Underlyings::Slot slot = underlyings_.slot_of(option);
    // From then on its open bids are marked at each look.
    if (grown == discount && instrument(option).is_marked.load(std::memory_order_relaxed))
        doubted_.push_back(slot);
    moments_.on_discount(
        option, grown / std::min<double>(underlyings_.stride(slot), classes_.stride(slot)), place);
}

// Those that no shard has told of yet.
void PriceGuard::find_jumps(std::span<const InstrumentId> changed) {
    for (const InstrumentId id : changed) {
        if (!underlyings_.is_underlying(id)) continue;
        const float price = mark(id).underlying;
        for (std::uint32_t shard = 0; shard < board_.topology.shards; ++shard) {
            const FigureSpan told = board_.spans.of(shard, index_of(id)).span;
            if ((price < told.low || price > told.high) && span_in(shard, id).is_jump())
                doubted_.push_back(underlyings_.own_slot(id));
        }
    }
}

void PriceGuard::on_span(std::uint32_t shard, const InstrumentSpan& told) {
    const InstrumentId id = told.instrument;
    const auto [before, was_disputed] = board_.spans.of(shard, index_of(id));
    board_.spans.tell(shard, index_of(id), told.span, told.is_disputed != 0);
    const bool has_grown = told.span.low < before.low || told.span.high > before.high ||
                           (told.is_disputed != 0 && !was_disputed);
    if (has_grown && span_in(shard, id).is_jump()) doubted_.push_back(underlyings_.slot_of(id));
}

std::vector<model::Underlyings::Slot> PriceGuard::take_doubted() {
    std::ranges::sort(doubted_);
    return std::exchange(doubted_, {});
}

void PriceGuard::on_guesses(std::span<const prices::Guess> guesses) {
    for (const auto [id, move] : guesses) {
        if (underlyings_.is_underlying(id) && instrument(id).is_for(id))
            write_shared(board_.moves.guesses[underlyings_.slot_of(id)], move);
    }
}

void PriceGuard::set_sheet(const Sheet& sheet) {
    board_.sheets.set(sheet);
    large_sheets_.on_sheet(sheet);
}

void PriceGuard::on_tick(Instant now) {
    moments_.on_tick(now, edition_);
    large_sheets_.keep_losses(now);
    moments_.publish(now);
}

}  // namespace headroom::gateway
