#include "ledger/terms/checks.h"

#include "ledger/prices/closing_figures.h"
#include "ledger/valuation/unknown_room.h"

namespace headroom::ledger {
namespace {

// It takes some of the desk's terms away, and leaves the others as they are.
bool only_lifts(const TermsBook& book, std::uint32_t desk, TermsRow row) {
    row.key.owner = desk;
    TermsBook trial = book;
    trial.change(row);
    return std::ranges::all_of(trial.changes_from(book),
                               [](const TermsRow& each) { return each.values.given() == 0; });
}

// One that a load has emptied keeps its rows until they are lifted. A new one would bind nobody.
Result<> check_empty_desk(const TermsBook& book, const std::string& desk, const TermsRow& row) {
    const auto known = std::ranges::find(book.desks(), desk);
    if (known == book.desks().end()) return failure("there is no desk '{}'", desk);
    if (only_lifts(book, known - book.desks().begin(), row)) return {};
    return failure("there is no desk '{}' any more; its old rules can only be lifted", desk);
}

// A timed row can only hide a longer one by a value of its own.
Result<> check_timed_lift(const TermsBook& book, const TermsList& list, TermsRow row) {
    const std::uint32_t lifted = row.values.named() & ~row.values.given();
    if (row.key.until == Until::changed || lifted == 0) return {};
    TermsBook trial = book;
    std::uint32_t& owner = row.key.owner;
    if (row.key.scope == Scope::desk) owner = trial.number_desk(list.desks[owner]);
    if (row.key.scope == Scope::account) owner = raw(without_generation(AccountId{owner}));
    trial.change(row);
    for (const TermsRow& left : trial.rows_of(row.key.scope, owner)) {
        const std::uint32_t kept = left.values.given() & lifted;
        if (left.key.untimed() != row.key.untimed() || kept == 0) continue;
        return failure(
            "0 can't take {} away until a time, as it is set for longer; give the value that is to "
            "hold until then",
            term_names.at(std::countr_zero(kept)));
    }
    return {};
}

Result<> check_names(const Reference& reference, const TermsKey& key) {
    if (key.scope == Scope::account && !reference.is_current(AccountId{key.owner}))
        return failure("there is no account {}", key.owner);
    if (key.instrument != any_instrument && !reference.is_listed(key.instrument))
        return failure("there is no instrument {}", raw(key.instrument));
    if (key.instrument != any_instrument && key.reach != Reach::symbol &&
        reference.contract(key.instrument).is_option())
        return failure("'{}' is an option, and a product is a stock or a future",
                       reference.symbol(key.instrument));
    return {};
}

Result<> check_part(const KeptTerms::Upload& upload, const TermsChange& change) {
    if (change.rows_before != 0 &&
        (change.file != upload.file || change.rows_before != upload.rows_seen))
        return failure(
            "another file of terms, or a change of the books, came in between; give the command "
            "again");
    if (change.rows_before + change.list.rows.size() > terms_rows_max)
        return failure("a file of terms may have at most {} rows", terms_rows_max);
    return {};
}

// Orders there can't be cancelled, and may have filled.
bool is_any_exchange_silent(const Office& office) {
    for (std::uint32_t exchange = 0; exchange < office.routes.size(); ++exchange) {
        const bool is_heard = (office.exchanges_heard >> exchange & 1) != 0 &&
                              office.routes[exchange].clock != ExchangeRoute{}.clock;
        if (!is_heard && !office.books.is_retired(exchange)) return true;
    }
    return false;
}

// By gateways, without what they have in stock.
double held_for_orders(const Office& office, const Budgets& budgets, AccountId id) {
    if (budgets.holders().is_unheld(id)) return 0;
    const Allocation& allocation = budgets.state(id).allocation;
    const double held = allocation.used_of(to_double(office.books.account(id).claimed));
    const Pool* pool = budgets.escrow().pool(id);
    if (pool == nullptr) return held;
    model::Losses open = pool->held();
    for (const auto& [seat, stake] : office.books.account(id).stakes) {
        const Pool::Holder* holder = pool->holder(seat);
        if (holder == nullptr || !holder->has_stock) continue;
        for (std::size_t s = 0; s < scenarios_max; ++s)
            open[s] -= std::max<double>(holder->held[s] - holder->open[s], 0);
    }
    return held + std::ranges::max(open);
}

// The least in any scenario, with each doubted figure at its own worst. Neither a cap nor the
// firm's backing is money. Open orders count only while an exchange is silent.
double room_of_positions(const Office& office, AccountId id, Marks& marks) {
    AccountBook book = office.books.account(id);
    book.cap = money_max;
    book.backing = {};
    if (!is_any_exchange_silent(office)) {
        book.resting.clear();
        book.closings.clear();
    }
    const Basis basis{office.books.reference(), book};
    Room room;
    Room::Unloaded whole;
    room.value(basis, marks, &whole);
    DoubtedRoom doubted;
    doubted.add_holdings(basis, marks, marks.ticks(), Grade::sudden);
    const DoubtedRoom::Bounds bounds = doubted.of_holdings(-HUGE_VAL, 0);
    return std::min(model::least(room.by_scenario()), -model::most_of([&](std::size_t s) {
                        return bounds.fear[s] + bounds.hope[s] - whole.present[s];
                    }));
}

// Orders take sudden steps to be all true or all false. Money that leaves needs each at its worst.
double netted_doubts(const Books& books, const Marks& marks, AccountId id) {
    if (!marks.doubts.has_any(Grade::sudden)) return 0;
    const MarketPower apart(books, marks, id, PowerBound::least, {}, true, {}, Grade::sudden);
    return std::max(0.0,
                    BuyingPower(books, marks, id, PowerBound::least).excess() - apart.excess());
}

// A doubt from a load's price to the feed's last outlasts a restart, though that tick does not.
std::vector<UnderlyingPrice> last_ticks_in_doubt(const Books& books, const Marks& marks,
                                                 AccountId id) {
    std::vector<UnderlyingPrice> ticks;
    if (marks.doubts.has_begun() || books.standing().turnover.day_is_dated == 0) return ticks;
    for (const Position& held : books.account(id).positions()) {
        const InstrumentId underlying = books.reference().contract(held.instrument).underlying;
        const auto stated =
            static_cast<float>(to_double(books.reference().contract(underlying).opening_price));
        const float last = marks.doubts.last(index_of(underlying));
        if (marks.doubts.lasted(underlying) == stated && marks.doubts.is_step_to(underlying, last))
            ticks.push_back({underlying, 0, price_near(last)});
    }
    return ticks;
}

// A noted volatility may be older or newer than a stated one, so the worse counts.
double room_at_noted(const Office& office, AccountId id, const Marks& marks,
                     std::span<const UnderlyingPrice> figures) {
    const Books& books = office.books;
    std::vector<Price> ticks(marks.ticks().begin(), marks.ticks().end());
    double least = HUGE_VAL;
    for (const bool are_options : {false, true}) {
        for (const auto& [instrument, padding, figure] : figures) {
            if (books.reference().contract(instrument).is_option() == are_options)
                ticks[index_of(instrument)] = figure;
        }
        Marks noted(marks.model);
        noted.extend(books.reference(), ticks);
        noted.inherit(books.noted_figures());
        noted.guesses.recall(books.reference(), noted.underlyings(), ticks, books.noted_figures());
        least = std::min(least, room_of_positions(office, id, noted));
    }
    return least;
}

}  // namespace

Result<> check_terms(const Office& office, const Command& command) {
    const Books& books = office.books;
    const auto change = terms_in(command);
    const bool is_for_one = names_one_account(command);
    if (!change || (is_for_one && change->file != 0)) return failure("the terms are malformed");
    const bool decides = is_for_one || office.shard == 0;
    const Until present{decides ? office.host.wall_ns() : INT64_MIN};
    const auto& [desks, rows] = change->list;
    std::vector<bool> is_empty;
    is_empty.reserve(desks.size());
    for (const std::string& desk : desks)
        is_empty.push_back(decides && change->file == 0 && !books.reference().has_desk(desk));
    for (const TermsRow& row : rows) {
        const TermsKey& key = row.key;
        if ((is_for_one && (key.scope != Scope::account || key.owner != command.target)) ||
            (key.scope == Scope::desk && key.owner >= desks.size()) ||
            (change->file != 0 && (key.layer != Layer::file || key.until != Until::changed))) {
            return failure("the terms are malformed");
        }
        if (key.until <= present) return failure("that time has passed");
        auto valid = check_row(row).and_then([&] { return check_names(books.reference(), key); });
        if (valid && key.scope == Scope::desk && is_empty[key.owner])
            valid = check_empty_desk(books.terms().book, desks[key.owner], row);
        if (valid && decides) valid = check_timed_lift(books.terms().book, change->list, row);
        if (!valid) return valid;
    }
    return change->file != 0 ? check_part(books.terms().upload, *change) : Result<>{};
}

Result<> check_withdrawal(Instant now, const Office& office, Budgets& budgets, AccountId id,
                          Money amount) {
    const Books& books = office.books;
    const std::string_view name = books.reference().account_name(id);
    const auto unknown_until = [&](std::string_view event) {
        return failure("the room of {} is unknown until {}; try again, or add --confirm", name,
                       event);
    };
    if (books.account(id).run_completed == 0) return unknown_until("its next risk run");
    if (!is_room_known(books, id)) return unknown_until(room_unknown_until(books, id));
    // A feed may rest while the day is closed.
    Marks& marks = budgets.marks();
    std::optional<std::vector<UnderlyingPrice>> unheard(std::in_place);
    const bool are_todays =
        books.standing().day_closed && books.watches().of({}, records::Watch::unpriced_day) == 0;
    if (!marks.are_fresh(now) && !books.account(id).positions().empty())
        unheard = are_todays ? unheard_figures(office, marks, id) : std::nullopt;
    const bool has_buying_power = books.client_terms_of(id).has_buying_power();
    if (books.awaits_price(id) || !unheard || (has_buying_power && !unheard->empty()))
        return unknown_until("its holdings have prices");
    if (!marks.are_fresh(now))
        std::ranges::copy(last_ticks_in_doubt(books, marks, id), std::back_inserter(*unheard));
    const bool lacks_guesses = !marks.doubts.has_begun() &&
                               !books.noted_figures().guesses.empty() &&
                               !books.account(id).positions().empty();
    double free =
        (unheard->empty() && !lacks_guesses ? room_of_positions(office, id, marks)
                                            : room_at_noted(office, id, marks, *unheard)) -
        to_double(books.account(id).in_transit);
    if (is_any_exchange_silent(office)) free -= held_for_orders(office, budgets, id);
    if (has_buying_power) {
        const std::optional<double> excess = budgets.closings().excess_of(id);
        if (!excess) return unknown_until("the ledger has heard of all its orders and fills");
        free = std::min(free, *excess - netted_doubts(books, marks, id));
    }
    if (to_double(amount) <= free + 0.005) return {};
    return failure(
        "that is beyond the room of {}, which can spare {:.2f}; to withdraw it all the same, add "
        "--confirm",
        name, std::max(free, 0.0));
}

}  // namespace headroom::ledger
