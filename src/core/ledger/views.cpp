#include "ledger/views.h"

namespace headroom::ledger {
namespace {

constexpr std::uint32_t additions_per_view = 4096;
// An answer about accounts ends once it has so many, which take 6 MB.
constexpr std::size_t positions_per_view = 1 << 18;
constexpr Duration pass_time = 20ms;
constexpr std::size_t slice_min = 128;
// An allowance is shown as a move against all that the account has, in stocks with a scan range of
// 12%.
constexpr double usual_move_per_stretch = 0.12 / 1.12;
constexpr double cover_stretch_max = 4;

double cover_of(Terms terms) {
    const double at_stake = terms.gross.value() + terms.unlisted.value() + 1e-9;
    return std::min(terms.allowance.value() / at_stake, cover_stretch_max) * usual_move_per_stretch;
}

// Most accounts are past the threshold all day, so only a move of this size is news.
constexpr double storm_move = 0.02;

// A move from a price of zero is infinite.
constexpr double move_shown_max = 1e6;

// It hides the margin that the room keeps for rounding.
Money money_near(double amount) { return money_above(std::round(amount * 1e4) / 1e4 - 1e-7); }

AdoptedRow adopted_row(const Lot& lot) {
    const auto [low, high] =
        std::minmax({sign_of(lot.side) * lot.bid_min, sign_of(lot.side) * lot.bid_max});
    return {price_near(low), price_near(high), lot.quantity, lot.instrument, lot.side};
}

void drop_vacant(std::vector<HolderRow>& rows) {
    std::erase_if(rows, [](const HolderRow& row) {
        return row.incarnation == Incarnation{} && row.held == Money{};
    });
}

std::vector<HaltRow> halts_of(const Standing& standing) {
    std::vector<HaltRow> rows;
    const auto add = [&](Halt halt, Scope scope, std::uint32_t target, const std::string& desk) {
        if (halt != Halt::none) {
            rows.push_back({scope, halt == Halt::stop_and_cancel, target, desk});
        }
    };
    add(standing.firm, Scope::firm, 0, {});
    for (const auto& [desk, halt] : standing.desks) add(halt, Scope::desk, 0, desk);
    for (const auto& [gateway, halt] : standing.gateways) add(halt, Scope::gateway, gateway, {});
    return rows;
}

std::vector<AccountNote> notes_of(const Books& books) {
    std::map<AccountId, AccountNote> by_account;
    for (const auto& [id, count] : books.held_counts()) by_account[id].held_fills = count;
    for (std::size_t place = 0; place < books.size(); ++place) {
        const AccountId id = books.account_at(place);
        const AccountBook& book = books.account(id);
        if (book.cap == money_max) continue;
        by_account[id].cap = book.cap;
        by_account[id].margin = margin_of(book.outcome);
    }
    std::vector<AccountNote> notes;
    notes.reserve(by_account.size());
    for (const auto& [id, note] : by_account) notes.emplace_back(note).account = id;
    return notes;
}

}  // namespace

// What fills and adopted orders have added to the margin that the run found. It may be negative.
Money Views::own_use(AccountId id) const {
    const Safety& safety = budgets_.state(id).safety;
    if (safety.stop_version == 0 || safety.step == Step::frozen) return {};
    const double least = safety.room.by_run().least + safety.least - safety.valued_least;
    return money_near(to_double(office_.books.account(id).limit) - least);
}

// Open orders' uses add up exactly in the probes, and gateways' maxima need not.
Money Views::proved_use(AccountId id) const {
    const auto& [safety, allocation] = budgets_.state(id);
    const AccountBook& book = office_.books.account(id);
    double most = -to_double(money_max);
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        const double open = std::max(0.0, allocation.open[probe] - to_double(book.counted_twice));
        most = std::max(most, to_double(book.limit) - safety.room.by_run().probes[probe] + open);
    }
    return money_near(most);
}

AccountRow Views::row_of(AccountId id, std::int64_t wall_ns) const {
    const AccountBook& book = office_.books.account(id);
    const auto& [safety, allocation] = budgets_.state(id);
    const auto bounded = [](WideMicros micros) {
        return Money{static_cast<std::int64_t>(std::min<WideMicros>(micros, 2 * money_max.micros))};
    };
    const bool is_reviewed = safety.stop_version != 0;
    const bool is_frozen = safety.step == Step::frozen;
    const Money own = own_use(id);
    const WideMicros leased = book.claimed - allocation.allotted.micros;
    const Money open = bounded(leased - allocation.free);
    const double drift = safety.room.drift();
    const Money price_cost =
        money_near(std::max(0.0, safety.room.by_run().least - safety.valued_least + drift));
    const Money proved = is_reviewed && !is_frozen ? std::max(own, proved_use(id)) : own;
    const auto held_fills = office_.books.held_counts().find(id);
    return {.account = id,
            .deficit = safety.deficit_since != Instant{},
            .killed = raw(std::max(std::min(office_.books.halt_of(id), Halt::stop),
                                   office_.books.own_halt_of(id))),
            .shocked = safety.is_shocked(std::max(office_.settings.price_threshold, storm_move)),
            .limit_pending = is_frozen || office_.books.is_outdated(id),
            .limit = book.limit,
            .capacity = book.limit - price_cost,
            .held = bounded(leased) + own,
            .exposure = open + own,
            .unabsorbed = own,
            .cash = book.cash,
            .cover = cover_of(safety.terms),
            .run_age = Duration{book.run_completed == 0 ? 0 : wall_ns - book.run_wall_ns},
            .equity = book.outcome.equity + book.transfers_since_run,
            .margin = margin_of(book.outcome),
            .cap = book.cap,
            .exposure_min = std::min(proved, open + own),
            // While it is frozen, the room already rests on the limit that is to come.
            .room = (is_frozen ? money_near(safety.least - drift) : book.limit - price_cost - own) -
                    open,
            .move = std::min(safety.room.largest_move(), move_shown_max),
            .held_fills = held_fills == office_.books.held_counts().end() ? 0 : held_fills->second,
            .stop = is_reviewed ? safety.terms.stop : Reason::none,
            .valued = book.run_completed != 0,
            .closed = book.closed};
}

std::vector<HolderRow> Views::empty_holders(Instant now) const {
    std::vector<HolderRow> rows;
    for (Seat seat = 0; seat < office_.books.holders().size(); ++seat) {
        rows.push_back({.incarnation = office_.books.holders()[seat].incarnation,
                        .state = recovery_.state_of(now, seat)});
    }
    rows.push_back({.state = HolderState::adopted});
    return rows;
}

// Sums over many accounts saturate.
void Views::add_to_holders(AccountId id, std::vector<HolderRow>& rows) const {
    const auto add = [](Money& sum, Money amount) {
        sum = std::clamp(sum + amount, Money{} - money_max, money_max);
    };
    const AccountBook& book = office_.books.account(id);
    const std::vector<SeatState>& seats = budgets_.state(id).allocation.seats;
    for (Seat seat = 0; seat < book.stakes.size(); ++seat) {
        add(rows[seat].held, book.stakes[seat].claim());
        if (seat < seats.size()) add(rows[seat].free, seats[seat].free);
    }
    add(rows.back().held, own_use(id));
}

ShardView Views::of_shard(const ShardQuery& query, ShardView sums) const {
    const Books& books = office_.books;
    ShardView view{.shard = office_.shard,
                   .epoch = office_.epoch,
                   .day_closed = books.standing().day_closed,
                   .day = books.standing().day,
                   .fills = books.fills(),
                   .runs = books.runs(),
                   .accounts_shocked = sums.accounts_shocked,
                   .accounts_in_deficit = sums.accounts_in_deficit,
                   .controls = books.standing().controls,
                   .holders = std::move(sums.holders),
                   .accounts = std::move(sums.accounts),
                   .span = books.commands().span,
                   .extent = books.reference().extent(),
                   .halts = halts_of(books.standing()),
                   .restricted = books.restricted(),
                   .closable = books.closable(),
                   .own_controls = books.standing().own_controls,
                   .query = query};
    std::erase_if(view.own_controls,
                  [](const OwnControls& each) { return each.target == OwnControls::nobody; });
    if (query.with_commands != 0) view.commands = books.commands().kept_from(query.first_command);
    if (query.with_additions != 0) {
        view.additions = books.reference().since(query.known, additions_per_view);
    }
    view.awaited = books.standing().turnover.awaited;
    if (query.with_marks != 0) {
        const Marks& marks = budgets_.marks();
        view.marks.resize(marks.underlyings().snapshot().size());
        for (Marks::Slot slot = 0; slot < view.marks.size(); ++slot) {
            view.marks[slot] = marks.price(slot);
        }
        view.volatilities = marks.ticked_volatilities(books.reference());
    }
    if (query.brief != 0) return view;
    view.notes = notes_of(books);
    view.halts.insert(view.halts.end(), sums.halts.begin(), sums.halts.end());
    drop_vacant(view.holders);
    return view;
}

// It goes by the clock, so that a leader whose rounds are slow answers no later.
bool Views::advance(Instant now, Pass& pass) const {
    const Books& books = office_.books;
    ShardView& sums = pass.sums;
    if (pass.next == 0) pass.began = now;
    std::vector<HolderRow> holders = empty_holders(now);
    if (!std::ranges::equal(holders, sums.holders, {}, &HolderRow::incarnation,
                            &HolderRow::incarnation)) {
        sums = {.holders = std::move(holders)};
        pass.next = 0;
    }
    const std::size_t due = books.size() * (now - pass.began).count() / pass_time.count();
    const std::size_t end = std::min(books.size(), std::max(due, pass.next + slice_min));
    const std::int64_t wall_ns = office_.host.wall_ns();
    for (; pass.next < end; ++pass.next) {
        const AccountRow row = row_of(books.account_at(pass.next), wall_ns);
        sums.accounts_shocked += row.shocked;
        sums.accounts_in_deficit += row.deficit;
        if (pass.query.with_accounts != 0) sums.accounts.push_back(row);
        add_to_holders(row.account, sums.holders);
        if (const Halt halt = books.account(row.account).halt; halt != Halt::none) {
            sums.halts.push_back({Scope::account, halt == Halt::stop_and_cancel, raw(row.account)});
        }
    }
    return end == books.size();
}

AccountView Views::of_accounts(Instant now, const AccountQuery& query) const {
    AccountView view{.shard = office_.shard};
    const std::int64_t wall_ns = office_.host.wall_ns();
    const Reference& reference = office_.books.reference();
    if (const auto id = reference.find_account(query.name))
        view.named = {reference.full_id_at(*id)};
    const std::map<AccountId, Night>& nights = office_.books.standing().nights;
    std::size_t positions = 0;
    for (const AccountId id : query.accounts) {
        if (positions >= positions_per_view) break;
        if (!office_.books.owns(id)) continue;
        AccountDetail detail{row_of(id, wall_ns), empty_holders(now),
                             office_.books.account(id).positions()};
        for (const Holding& holding : office_.books.account(id).holdings) {
            if (holding.quantity == 0) continue;
            detail.run_prices.push_back(holding.in_run == 0 ? Price{} : holding.run_price);
        }
        for (const Lot& lot : office_.books.account(id).resting) {
            detail.adopted.push_back(adopted_row(lot));
        }
        if (const Safety& safety = budgets_.state(id).safety; safety.step != Step::frozen) {
            const Room::ByRun& by_run = safety.room.by_run();
            detail.adopted_use = money_near(by_run.least_without_adopted - by_run.least);
        }
        if (const auto night = nights.find(id); night != nights.end()) detail.night = night->second;
        positions += detail.positions.size() + detail.adopted.size();
        add_to_holders(id, detail.holders);
        drop_vacant(detail.holders);
        view.accounts.push_back(std::move(detail));
    }
    return view;
}

}  // namespace headroom::ledger
