#include "ledger/books/kept_terms.h"

namespace headroom::ledger {
namespace {

void drop(TermsRow& row) { row.values = TermValues::each(term::unset); }

TermsRow cap_row(AccountId id, std::int64_t cap, Until until) {
    TermsRow row{
        {.scope = Scope::account, .layer = Layer::by_hand, .owner = raw(id), .until = until}};
    row.values[Term::cap] = cap;
    return row;
}

// The first to end.
const TermsRow* cap_in_force(const TermsBook& book, AccountId id) {
    const auto rows = book.rows_of(Scope::account, raw(id));
    const auto found = std::find_if(rows.rbegin(), rows.rend(),
                                    [](const TermsRow& row) { return row.values[Term::cap] >= 0; });
    return found != rows.rend() ? &*found : nullptr;
}

}  // namespace

void KeptTerms::take(const TermsChange& change, const ShardPlaces& places) {
    if (change.file != 0 && change.rows_before == 0) upload = {change.file};
    for (TermsRow row : change.list.rows) {
        std::uint32_t& owner = row.key.owner;
        if (row.key.scope == Scope::desk) owner = book.number_desk(change.list.desks.at(owner));
        if (row.key.scope == Scope::account) {
            owner = raw(without_generation(AccountId{owner}));
            if (!places.has(AccountId{owner})) continue;
        }
        change.file != 0 ? upload.rows.push_back(row) : book.change(row);
    }
    if (change.file == 0) return;
    upload.rows_seen += change.list.rows.size();
    if (change.is_last != 0) book.replace_file(std::exchange(upload, {}).rows);
}

void KeptTerms::set_cap(AccountId id, Money before, Money cap, Until until) {
    const bool is_timed = cap_in_force(book, id) != nullptr;
    if (!is_timed && until == Until::changed) return;
    if (!is_timed) book.change(cap_row(id, before.micros, Until::changed));
    book.change(cap_row(id, cap.micros, until));
}

std::optional<Money> KeptTerms::settle_cap(AccountId id) {
    const TermsRow* row = cap_in_force(book, id);
    if (row == nullptr) return std::nullopt;
    const Money cap{row->values[Term::cap]};
    if (row->key.until == Until::changed) book.change(cap_row(id, term::unset, Until::changed));
    return cap;
}

void KeptTerms::lapse(Until until) {
    book.edit_rows(
        [&](const TermsKey& key) {
            return until == Until::close ? key.until == until : key.until <= until;
        },
        drop);
}

void KeptTerms::move_day_start(AccountId id, WideMicros cash, InstrumentId instrument,
                               Quantity lots) {
    const auto found = day_starts.find(id);
    if (found == day_starts.end()) return;
    auto& [priced, unpriced] = found->second;
    priced.micros = static_cast<std::int64_t>(
        std::clamp<WideMicros>(priced.micros + cash, -cash_max.micros, cash_max.micros));
    if (lots != 0) unpriced.push_back({.instrument = instrument, .quantity = lots});
}

void KeptTerms::forget(AccountId id) {
    day_starts.erase(id);
    while (!book.rows_of(Scope::account, raw(id)).empty())
        book.change(
            {book.rows_of(Scope::account, raw(id)).front().key, TermValues::each(term::unset)});
}

void KeptTerms::forget(const std::function<bool(InstrumentId)>& has_departed) {
    book.edit_rows(
        [&](const TermsKey& key) {
            return key.instrument != any_instrument && has_departed(key.instrument);
        },
        drop);
}

void KeptTerms::hand_on(InstrumentId from, InstrumentId to) {
    book.edit_rows([&](const TermsKey& key) { return key.instrument == from; },
                   [&](TermsRow& row) { row.key.instrument = to; });
}

KeptTerms::Stored KeptTerms::stored() const {
    return {book.since(0), upload, {day_starts.begin(), day_starts.end()}};
}

bool KeptTerms::restore(Stored stored) {
    upload = std::move(stored.upload);
    day_starts = {stored.day_starts.begin(), stored.day_starts.end()};
    return book.take(stored.book);
}

void trace_terms(std::uint32_t shard, const TermsBook& book, const TermsRow& change,
                 std::vector<Trace>& traces) {
    const TermsKey& key = change.key;
    for (std::uint8_t each = 0; each < term_count; ++each) {
        if (change.values.all[each] == term::unchanged) continue;
        const TracedTerm traced{
            .scope = raw(key.scope),
            .layer = raw(key.layer),
            .reach = raw(key.reach),
            .yields_to_close = key.yields_to_close,
            .kind = raw(key.kind),
            .term = each,
            .version = book.version(),
            .owner = key.scope == Scope::desk ? traced_name(book.desks()[key.owner]) : key.owner,
            .instrument = raw(key.instrument),
            .until = raw(key.until),
            .value = change.values.all[each]};
        traces.push_back(
            {TraceKind::term_saved, shard, std::bit_cast<decltype(Trace::values)>(traced)});
    }
}

}  // namespace headroom::ledger
