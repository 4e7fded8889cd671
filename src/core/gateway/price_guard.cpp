#include "gateway/price_guard.h"

#include "gateway/tuning.h"
#include "model/figures.h"

namespace headroom::gateway {

PriceGuard::PriceGuard(Board& board, const Settings& settings)
    : board_(board),
      underlyings_(board.model),
      moments_(board.moves, underlyings_, board.shards.size(), settings),
      quiet_(settings.price_age_max),
      large_sheets_(board, moments_, classes_, underlyings_) {}

void PriceGuard::extend(const Reference& reference, std::span<const Price> prices) {
    const std::vector<InstrumentId> added = underlyings_.extend(reference, prices);
    for (const InstrumentId id : added) {
        const Contract& contract = reference.contract(id);
        const model::Underlyings::Slot slot = underlyings_.slot_of(id);
        InstrumentLine& line = board_.instruments[index_of(id)];
        line.exchange = exchange_of(board_.topology, id, contract);
        if (generation_of(id) != 0) {
            line.restricted = ~0U;
            line.own_controls = board_.closable[index_of(id)] = 0;
        }
        line.slot = slot;
        line.cells = &underlyings_.cells(slot);
        board_.spans.add(index_of(id), model::stated_figure(contract));
        line.set(contract);
        line.volatility = static_cast<float>(model::volatility_of(contract, prices[index_of(id)]));
        if (contract.is_option()) continue;
        board_.moves.exact[slot] = prices[index_of(id)];
        moments_.add(slot);
        quiet_.add(slot, contract);
        classes_.add(slot, underlyings_.snapshot()[slot], underlyings_.stride(slot));
        write_shared(board_.moves.guesses[slot], 0.0F);
    }
    board_.moves.slots = static_cast<std::uint32_t>(underlyings_.snapshot().size());
    volatility_moved_at_.resize(underlyings_.snapshot().size());
    // A check that has priced a place's last holder must find that out.
    ++board_.contracts_version;
    large_sheets_.on_new_strides();
    for (const InstrumentId id : added) {
        board_.instruments[index_of(id)].generation = generation_of(id);
    }
    board_.instrument_count.store(static_cast<std::uint32_t>(underlyings_.instruments()));
}

void PriceGuard::revise(const Reference& reference, std::span<const InstrumentId> instruments,
                        std::span<const Price> prices) {
    underlyings_.revise(reference);
    for (const InstrumentId id : instruments) {
        const Contract& contract = reference.contract(id);
        InstrumentLine& line = board_.instruments[index_of(id)];
        board_.spans.restate(index_of(id), model::stated_figure(contract));
        line.set(contract);
        line.volatility = static_cast<float>(model::volatility_of(contract, prices[index_of(id)]));
    }
    ++board_.contracts_version;
    for (model::Underlyings::Slot slot = 0; slot < underlyings_.snapshot().size(); ++slot) {
        classes_.add(slot, underlyings_.snapshot()[slot], underlyings_.stride(slot));
    }
    large_sheets_.on_new_strides();
}

// Gives the logarithm of the change's ratio.
double PriceGuard::set_volatility(InstrumentId option, Price tick) {
    if (index_of(option) >= underlyings_.instruments() || tick <= Price{}) return 0;
    InstrumentLine& line = board_.instruments[index_of(option)];
    if (!line.is_option() || !line.is_for(option)) return 0;
    volatility_moved_at_[line.slot] = moves_;
    const auto volatility = static_cast<float>(to_double(tick));
    const float before = line.volatility.exchange(volatility);
    moments_.on_volatility(option, line.specification(), before, volatility);
    return model::volatility_change(before, volatility);
}

PriceGuard::Moved PriceGuard::on_prices(std::span<const Price> prices,
                                        std::span<const InstrumentId> changed, FeedPlace place) {
    if (changed.empty()) return {};
    ++moves_;
    double volatility_change = 0;
    float* shared = board_.moves.copy(0);
    for (const InstrumentId id : changed) {
        if (!underlyings_.is_underlying(id)) continue;
        const model::Underlyings::Slot slot = underlyings_.slot_of(id);
        prefetch_to_write(&shared[slot]);
        prefetch_to_read(&board_.moves.exact[slot]);
        prefetch_to_read(&underlyings_.snapshot()[slot]);
        classes_.prefetch(slot);
    }
    for (const InstrumentId id : changed) {
        if (!underlyings_.is_underlying(id)) [[unlikely]] {
            volatility_change =
                std::max(volatility_change, set_volatility(id, prices[index_of(id)]));
            continue;
        }
        const model::Underlyings::Slot slot = underlyings_.slot_of(id);
        const float price = underlyings_.move(slot, prices[index_of(id)]);
        board_.moves.exact[slot] = prices[index_of(id)];
        write_shared(shared[slot], price);
        classes_.on_price(slot, price);
        if (quiet_.on_price(slot)) write_shared(board_.moves.guesses[slot], 0.0F);
    }
    const bool is_gap = classes_.step() > tuning::gap_stretch;
    moments_.on_moved(place, is_gap);
    return {classes_.take_due(underlyings_.snapshot()), volatility_change > 0, is_gap};
}

void PriceGuard::set_sheet(const Sheet& sheet) {
    board_.sheets.set(sheet);
    large_sheets_.on_sheet(sheet);
}

void PriceGuard::on_tick(Instant now, Instant complete_at) {
    moments_.on_tick(now, complete_at, quiet_.awaits_opening());
    large_sheets_.keep_losses(now);
    moments_.publish(now);
    for (const auto [slot, move] : quiet_.on_tick(now, underlyings_.snapshot())) {
        write_shared(board_.moves.guesses[slot], move);
    }
}

}  // namespace headroom::gateway
