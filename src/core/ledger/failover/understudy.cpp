#include "ledger/failover/understudy.h"

#include "ledger/tuning.h"

namespace headroom::ledger {
namespace {
// A millisecond or two, so that heartbeats go on.
constexpr std::size_t holdings_per_call = 4096;
}  // namespace

void warm_tables(const model::Model& model, const Reference& reference) {
    constexpr std::size_t names_max = 1024;  // So many reach every table.
    std::vector<InstrumentId> names = reference.underlyings();
    names.resize(std::min(names.size(), names_max));
    for (const InstrumentId id : names) model.cells_of(id, reference.contract(id).sector);
}

Understudy::Understudy(const model::Model& model, const Books& books, const Activity& activity,
                       prices::Client& market)
    : marks(model), activity(activity), books_(books) {
    states.resize(books.size());
    marks.take_in(books.reference(), market);
    marks.inherit(books.noted_figures());
}

void Understudy::forget_accounts() {
    states = {};
    busiest_.clear();
    stated_ = next_ = 0;
}

void Understudy::resume(prices::Client& market) {
    states.resize(books_.size());
    marks.take_in(books_.reference(), market);
    const std::span<const Price> known = marks.ticks();
    const std::span<const Price> latest = market.prices();
    std::vector<InstrumentId> changed;
    for (std::uint32_t index = 0; index < known.size(); ++index) {
        if (known[index] != latest[index]) changed.push_back(books_.reference().id_at(index));
    }
    marks.move(latest, changed, market.place());
    marks.inherit(books_.noted_figures());
}

bool Understudy::survives(const records::Dropped& record) {
    for (const DropEvent& event : record.events) {
        if (closes_login(event.kind)) return false;
        forget(event.account);
    }
    return true;
}

void Understudy::forget(AccountId id) {
    if (!books_.owns(id)) return;
    if (states.has(books_.place_of(id)))
        states.edit(books_.place_of(id)).safety.needs_valuing = true;
    next_ = std::min(next_, books_.place_of(id));
}

void Understudy::rehearse(Instant now, double price_threshold, bool has_bid) {
    std::size_t work = 0;
    for (; !has_states() && work < holdings_per_call; ++stated_, ++work) {
        if (!needs_state(books_.account(books_.account_at(stated_)))) continue;
        states.add(stated_);
        work += 8;
    }
    if (has_bid) return;
    if (has_states() && busiest_.empty()) {
        busiest_.assign(states.places().begin(), states.places().end());
        activity.sort(busiest_);
        busiest_.resize(std::min(busiest_.size(), tuning::reopened_first));
    }
    for (const std::uint32_t place : busiest_) {
        if (work < holdings_per_call) work += value(now, place, price_threshold);
    }
    for (; !is_ready() && work < holdings_per_call; ++next_)
        work += 1 + value(now, next_, price_threshold);
}

std::size_t Understudy::value(Instant now, std::size_t place, double price_threshold) {
    const AccountBook& book = books_.account(books_.account_at(place));
    if (!states.has(place) && !needs_state(book)) return 0;
    Safety& safety = (states.has(place) ? states.edit(place) : states.add(place)).safety;
    if (!safety.needs_valuing || book.run_completed == 0) return 0;
    safety.value(now, {books_.reference(), book, nullptr, price_threshold}, marks);
    return safety.room.holdings() + 8;
}

}  // namespace headroom::ledger
