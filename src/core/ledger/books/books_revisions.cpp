// How the books take in a Revision. Whatever account it touches waits for a new run.
#include "base/invariant.h"
#include "ledger/books/books.h"

namespace headroom::ledger {
namespace {

// As clearing houses do, an option is exercised if it is in the money by a cent.
constexpr double exercise_threshold = 0.01 - 1e-9;
// Repeated splits must not overflow a position. What is beyond this is paid out.
constexpr long double lots_max = 1e18L;

WideMicros worth(long double units, double price) {
    return static_cast<WideMicros>(std::round(std::clamp(units * price * 1e6L, -1e36L, 1e36L)));
}

Quantity whole_part(long double lots) {
    return static_cast<Quantity>(std::clamp(lots * (1 + 1e-18L), -lots_max, lots_max));
}

std::optional<Price> settlement_of(const Revision& revision, const Contract& contract) {
    const InstrumentId underlying = contract.underlying;
    const auto& all = revision.settlements;
    const auto found = std::ranges::lower_bound(all, underlying, {}, &UnderlyingPrice::underlying);
    if (contract.retired == 0 || found == all.end() || found->underlying != underlying) return {};
    return found->price;
}

}  // namespace

void Books::outdate(AccountId id, bool overnight) {
    AccountBook& book = edit(id);
    book.first_valid_run = book.run_started + 1;
    book.overnight = overnight ? 1 : 0;
}

void Books::adjust(AccountId id, InstrumentId instrument, Quantity lots, WideMicros cash) {
    AccountBook& book = edit(id);
    if (lots != 0) book.holding(instrument).quantity += lots;
    add_cash(id, cash);
    book.proceeds_since_snapshot += to_double(cash);
    book.proceeds_since_run += to_double(cash);
    outdate(id, standing_.day_closed);
}

void Books::split(AccountId id, const Split& split) {
    const Quantity before = account(id).position_in(split.instrument);
    if (before == 0) return;
    const long double exact = static_cast<long double>(before) * split.after / split.before;
    const Quantity after = whole_part(exact);
    const double multiplier = reference_.contract(split.instrument).multiplier;
    adjust(id, split.instrument, after - before,
           worth((exact - after) * multiplier, to_double(split.price)));
}

// Options come first, as they may deliver an underlying that is itself retired.
void Books::settle(AccountId id,
                   const std::function<std::optional<Price>(InstrumentId)>& price_for) {
    for (const bool options : {true, false}) {
        for (const auto& [instrument, padding, lots] : account(id).positions()) {
            const Contract& contract = reference_.contract(instrument);
            const std::optional<Price> found = price_for(instrument);
            if (contract.is_option() != options || !found) continue;
            const double price = to_double(*found);
            const long double units = static_cast<long double>(lots) * contract.multiplier;
            adjust(id, instrument, -lots, options ? 0 : worth(units, price));
            const int way = contract.kind == InstrumentKind::call ? 1 : -1;
            if (!options || way * (price - contract.strike) < exercise_threshold) continue;
            const double lot_size = reference_.contract(contract.underlying).multiplier;
            const Quantity delivered = whole_part(way * units / lot_size);
            const long double undelivered = way * units - 1.0L * delivered * lot_size;
            adjust(id, contract.underlying, delivered,
                   worth(undelivered, price) - worth(way * units, contract.strike));
        }
    }
}

// The sender leaves out what is held. But a fill or a correction may have come since it looked, and
// a shard can't refuse, nor keep a position that would become one in the place's next holder.
void Books::forget_departed() {
    const auto has_departed = [&](InstrumentId id) { return reference_.has_departed(id); };
    for (std::size_t place = 0; place < size(); ++place) {
        const AccountId id = account_at(place);
        if (std::ranges::none_of(account(id).holdings, has_departed, &Holding::instrument))
            continue;
        outdate(id, true);
        settle(id, [&](InstrumentId held) {
            return has_departed(held) ? std::optional(reference_.contract(held).opening_price)
                                      : std::nullopt;
        });
    }
    std::erase_if(standing_.restricted, has_departed);
    std::erase_if(standing_.closable, has_departed);
    std::erase_if(standing_.turnover.awaited,
                  [&](const AwaitedPrice& each) { return has_departed(each.underlying); });
    for (OwnControls& each : standing_.own_controls) {
        if (each.scope == Scope::instrument && has_departed(InstrumentId{each.target})) {
            each = {Scope::instrument, OwnControls::nobody};
        }
    }
}

void Books::apply_revision(const Revision& revision) {
    auto revised = revise(reference_, revision);
    INVARIANT(revised.has_value());
    reference_ = std::move(*revised);
    const auto is_revised = [&](const auto& each) {
        return reference_.edition_of(each.instrument) > revision.edition;
    };
    const std::size_t known = size();
    for (std::size_t place = 0; place < known; ++place) {
        const AccountId id = account_at(place);
        if (std::ranges::any_of(account(id).holdings, is_revised) ||
            std::ranges::any_of(account(id).resting, is_revised)) {
            outdate(id, standing_.day_closed);
        }
        for (const Split& each : revision.splits) split(id, each);
    }
    for (const auto& [id, cash, positions] : revision.adjustments) {
        if (!owns(id)) continue;
        adjust(id, {}, 0, cash.micros);
        for (const Position& each : positions) adjust(id, each.instrument, each.quantity, 0);
    }
    for (std::size_t place = 0; place < known && !revision.settlements.empty(); ++place) {
        settle(account_at(place),
               [&](InstrumentId id) { return settlement_of(revision, reference_.contract(id)); });
    }
    if (!revision.departures.empty()) forget_departed();
    for (const AccountId id : revision.closed) {
        if (owns(id)) edit(id).closed = 1;
    }
    for (const AccountId id : revision.reopened) {
        if (owns(id)) edit(id).closed = 0;
    }
    std::uint32_t next = revision.extent.accounts;
    for (const Account& added : revision.accounts) {
        if (const AccountId id{next++}; raw(id) % shards_ == shard_)
            unopened_[id] = added.positions;
    }
    make_room_for_accounts();

    Turnover& turnover = standing_.turnover;
    for (const AwaitedPrice& each : revision.awaited) {
        apply(records::PriceArrived{each.underlying});
        turnover.awaited.push_back(each);
    }
    if (revision.makes_edition()) turnover.unconfirmed = 1;
    if (revision.starts_day != 0) turnover.day_is_dated = 1;
}

void Books::apply(const records::EditionConfirmed& record) {
    INVARIANT(record.edition == reference_.edition());
    standing_.turnover.unconfirmed = 0;
}

void Books::apply(const records::PriceArrived& record) {
    const auto is_it = [&](const AwaitedPrice& each) {
        return each.underlying == record.underlying;
    };
    if (std::erase_if(standing_.turnover.awaited, is_it) == 0) return;
    for (std::size_t place = 0; place < size(); ++place) {
        if (holds_any_on(account_at(place), record.underlying)) outdate(account_at(place), true);
    }
}

bool Books::holds_any_on(AccountId id, InstrumentId underlying) const {
    return std::ranges::any_of(account(id).holdings, [&](const Holding& each) {
        return each.quantity != 0 && reference_.contract(each.instrument).underlying == underlying;
    });
}

bool Books::awaits_price(AccountId id) const {
    return std::ranges::any_of(standing_.turnover.awaited, [&](const AwaitedPrice& each) {
        return holds_any_on(id, each.underlying);
    });
}

std::vector<InstrumentId> Books::restricted() const {
    std::vector<InstrumentId> all = standing_.restricted;
    for (const AwaitedPrice& each : standing_.turnover.awaited) {
        for (std::uint32_t index = 0; index < reference_.extent().instruments; ++index) {
            const InstrumentId id = reference_.id_at(index);
            if (reference_.contract(id).underlying != each.underlying) continue;
            if (reference_.is_listed(id)) all.push_back(id);
        }
    }
    return all;
}

// Nothing may trade on a price from before a split, not even to close.
std::vector<InstrumentId> Books::closable() const {
    std::vector<InstrumentId> all = standing_.closable;
    for (const AwaitedPrice& each : standing_.turnover.awaited) {
        std::erase_if(all, [&](InstrumentId id) {
            return reference_.contract(id).underlying == each.underlying;
        });
    }
    return all;
}

}  // namespace headroom::ledger
