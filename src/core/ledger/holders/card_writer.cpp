#include "ledger/holders/card_writer.h"

#include "ledger/valuation/unknown_room.h"

namespace headroom::ledger {

// So many cost about as much as one card.
constexpr std::size_t figures_per_card = 512;

CardWriter::CardWriter(Office& office, Marks& marks, Till& till)
    : office_(office),
      marks_(marks),
      till_(till),
      cards_(till.add_cards(office.books.founding().instruments + office.settings.additions_max)) {}

// No slope bounds what an option's discount may cost, so its holders have no card.
void CardWriter::show(std::uint32_t index) {
    if (index >= marks_.ticks().size()) return;
    if (marks_.discounts.has_grown(index, 0)) return cards_.set_figure(index, {NAN, NAN});
    const InstrumentId id = instrument_id(index, 0);
    float figure = marks_.volatilities()[index];
    Guesses::Estimates estimates;
    if (const model::Underlyings& names = marks_.underlyings(); names.is_underlying(id)) {
        figure = names.snapshot()[names.slot_of(id)];
        estimates = marks_.guesses.of(names.slot_of(id));
    }
    FigureSpan span = FigureSpan::at(figure);
    if (marks_.doubts.has_any(Grade::sudden) &&
        (marks_.doubts.has_heard(index) || figure != marks_.stated_volatility(index))) {
        const Doubt doubt = marks_.doubts.of(id, figure);
        if (doubt.grade != Grade::none) span = doubt.span;
    }
    for (const float estimate : estimates) span = span.with(estimate);
    cards_.set_figure(index, {span.low, span.high});
}

void CardWriter::on_reference() {
    const Reference& reference = office_.books.reference();
    wanted_.resize(office_.books.size());
    const std::uint32_t known = std::exchange(edition_, reference.edition());
    const Extent listed = std::exchange(listed_, reference.extent());
    if (listed == Extent{}) {
        unshown_ = listed_.instruments;
        return;
    }
    on_prices(reference.changed_since(known));
    on_prices(reference.ids_beyond(listed));
}

void CardWriter::on_prices(std::span<const InstrumentId> changed) {
    for (const InstrumentId id : changed) show(index_of(id));
}

void CardWriter::on_tick(std::span<const InstrumentSpan> changed, bool lends) {
    for (const InstrumentSpan& each : changed) show(index_of(each.instrument));
    if (std::exchange(guesses_, marks_.guesses.version()) != marks_.guesses.version()) {
        for (Marks::Slot slot = 0; slot < marks_.underlyings().snapshot().size(); ++slot)
            show(index_of(marks_.underlying_in(slot)));
    }
    cards_.set_saved(lends ? office_.saved() : 0);
}

void CardWriter::void_all(const Places& awake) {
    cards_.void_all();
    wanted_ = ~awake;
}

bool CardWriter::withdraw(std::size_t place) {
    wanted_.reset(place);
    Cards::State found{};
    while ((found = cards_.withdraw(place)) == Cards::State::in_use) till_.fence();
    return found != Cards::State::cashed;
}

// An account that can't trade for any other reason than a halt has none. Its order then wakes it.
bool CardWriter::write(AccountId id) {
    const Books& books = office_.books;
    const AccountBook& book = books.account(id);
    if (!withdraw(books.place_of(id)) || needs_state(book)) return false;
    Card card{.rests_on = office_.appended() + 1, .is_killed = books.halt_of(id) != Halt::none};
    office_.require_entry();
    if (card.is_killed) return cards_.lay(books.place_of(id), std::move(card));
    if (book.run_completed == 0 || !is_room_known(books, id)) return true;

    room_ = {};
    room_.value({books.reference(), book, nullptr, office_.settings.price_threshold}, marks_);
    const double room = model::least(room_.by_scenario()) - room_.let_pass();
    // It leaves prices out, so that a successor finds it right.
    stakes_.allot_dormant(id,
                          money_below(std::clamp(room_.by_run().least, 0.0, to_double(money_max))));
    card.allotted = book.allotted;
    card.by_run = room_.by_run().least;
    card.room = float_below(std::clamp(room, -to_double(money_max), to_double(money_max)));
    card.gross = float_above(room_.gross());
    card.vega = float_above(room_.vega());
    const Gauge gauge = room_.gauge();
    card.rows.reserve(room_.holdings() + gauge.options->size());
    const auto add = [&](std::span<const Slopes::Block> blocks, auto index_for) {
        for (const auto& [slots, figures, falls, rises] : blocks) {
            for (std::size_t lane = 0; lane < Slopes::width; ++lane) {
                if (falls[lane] == 0 && rises[lane] == 0) continue;
                card.rows.push_back(
                    {index_for(slots[lane]), figures[lane], falls[lane], rises[lane]});
            }
        }
        return static_cast<std::uint16_t>(card.rows.size());
    };
    const auto of_underlying = [&](Marks::Slot slot) {
        return index_of(marks_.underlying_in(slot));
    };
    card.of_run = add(gauge.held, of_underlying);
    card.priced = add(gauge.rest, of_underlying);
    add(gauge.options->blocks(), std::identity{});
    return cards_.lay(books.place_of(id), std::move(card));
}

std::span<const AccountId> CardWriter::write(Instant now, std::size_t count) {
    const Books& books = office_.books;
    batch_.clear();
    for (std::size_t left = count * figures_per_card; unshown_ > 0 && left > 0; --left)
        show(--unshown_);
    is_behind_ = unshown_ > 0;
    if (is_behind_) return {};
    while (batch_.size() < count && (next_ = first_of(wanted_, next_)) < wanted_.size()) {
        cards_.prefetch(next_);
        batch_.push_back(books.account_at(next_++));
        prefetch_whole(books.account(batch_.back()));
    }
    is_behind_ = batch_.size() == count;
    if (next_ >= wanted_.size()) next_ = 0;
    for (const AccountId id : batch_) prefetch_start(books.account(id).holdings);
    std::erase_if(batch_, [&](AccountId id) { return write(id); });
    office_.append_if_large(now);
    return batch_;
}

}  // namespace headroom::ledger
