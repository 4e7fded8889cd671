#include "ledger/prices/close_steps.h"

namespace headroom::ledger {
namespace {

float float_of(Price price) { return static_cast<float>(to_double(price)); }

// A close that has given way is no step, but may yet be put back.
bool is_unproved(const UnderlyingPrice& before, const Books& books) {
    const InstrumentId id = before.underlying;
    return books.reference().is_listed(id) &&
           !model::Scale::of(books.reference().contract(id))
                .is_near(float_of(before.price), float_of(books.close_of(id)),
                         model::sudden_ranges / 2);
}

void forget_close_steps(Office& office, const auto& is_over) {
    const std::vector<UnderlyingPrice>& noted = office.books.noted_figures().before_closes;
    if (std::ranges::none_of(noted, is_over)) return;
    records::CloseStepsNoted record{noted};
    std::erase_if(record.before, is_over);
    office.commit(record);
}

}  // namespace

bool is_lone_step_to(InstrumentId id, Price price, const Books& books, const Doubts& doubts) {
    return doubts.is_step_to(id, float_of(price)) &&
           !doubts.is_sector_wide(books.reference().contract(id).sector);
}

void note_close_steps(Office& office, const Doubts& doubts) {
    const Books& books = office.books;
    records::CloseStepsNoted record;
    for (const auto& [id, padding, close] : books.standing().closes) {
        if (!books.reference().is_listed(id) || books.is_awaited(id) ||
            !doubts.has_heard(index_of(id)) || doubts.is_jump_to(id, close) ||
            !is_lone_step_to(id, close, books, doubts))
            continue;
        record.before.push_back({id, 0, price_near(doubts.of(id, float_of(close)).left_from)});
    }
    if (!record.before.empty() || !books.noted_figures().before_closes.empty())
        office.commit(record);
}

void settle_close_steps(Office& office, const Doubts& doubts) {
    const Books& books = office.books;
    forget_close_steps(office, [&](const UnderlyingPrice& before) {
        const InstrumentId id = before.underlying;
        if (!books.reference().is_listed(id)) return true;
        const float lasted = doubts.lasted(id);
        return doubts.has_begun() &&
               std::abs(lasted - float_of(books.close_of(id))) <
                   std::abs(lasted - float_of(before.price)) &&
               is_unproved(before, books);
    });
}

void confirm_close_steps(Office& office, std::optional<InstrumentId> id) {
    forget_close_steps(office, [&](const UnderlyingPrice& before) {
        return before.underlying == id.value_or(before.underlying);
    });
}

std::vector<UnderlyingPrice> unproved_closes(const Books& books) {
    std::vector<UnderlyingPrice> all = books.noted_figures().before_closes;
    std::erase_if(all, [&](const UnderlyingPrice& before) { return !is_unproved(before, books); });
    return all;
}

}  // namespace headroom::ledger
