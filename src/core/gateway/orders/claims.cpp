#include "gateway/orders/claims.h"

#include "base/invariant.h"
#include "base/meter.h"
#include "gateway/batches.h"

namespace headroom::gateway {
namespace {

// An account's rows have doubled on their way, and are seldom all in use.
constexpr std::size_t rows_per_order = 2;
constexpr std::size_t doubted_per_turn = 16;

// A pending amend's larger charge is not kept here, so such an order only rises.
Claim standing_claim(const OpenOrder& order) {
    return {order.price, order.amending ? order.held : order.unit_charge, order.lots};
}

float raised_by(const OpenOrder& order) {
    return static_cast<float>(to_double(order.held - order.unit_charge) * order.lots);
}

// An account that is short of budget just now, on any gateway, can spare none.
double reserve_max(const Purse& purse, double swept) {
    if (purse.is_scarce() || purse.watched) return 0;
    const double unused = to_double(purse.free()) + purse.uplift - swept;
    return (purse.counts() ? tuning::reserved_part_if_counted : tuning::reserved_part) *
           std::max(0.0, unused);
}

}  // namespace

Claims::Claims(Slab<OpenOrder>& orders, Purses& purses, const PriceGuard& prices,
               std::size_t orders_expected)
    : orders_(orders),
      purses_(purses),
      prices_(prices),
      marker_(prices, orders_expected),
      rows_(orders_expected * rows_per_order * Rows::bytes_each),
      has_options_(purses.size()),
      remarks_left_(tuning::remarks_saved_max) {}

std::vector<Claims::Place> Claims::places_of(AccountId account, std::size_t sorted) const {
    std::vector<Rows::Owner> owners;
    purses_.book(account).rows.for_each(
        [&](const Row&, Rows::Owner its) { owners.push_back(its); });
    const auto middle = owners.begin() + std::ptrdiff_t(std::min(sorted, owners.size()));
    std::ranges::partial_sort(owners, middle, std::greater(), &Rows::Owner::number);
    std::vector<Place> places(owners.size());
    std::ranges::transform(owners, places.begin(), &Rows::Owner::place);
    return places;
}

double Claims::gross_of(const Row& row) const {
    return row.steepest() * prices_.strides()[row.slot];
}

// Marks the order at present prices, and adds it to its book. Its row must be there.
void Claims::put_on(Place place, Book& book, const Claim& claim, bool pads) {
    OpenOrder& order = orders_[place];
    Row& row = book.rows[order.row];
    row = marker_.mark(place, order, purses_.touch(order.account), claim, pads ? &row.at : nullptr);
    if (order.is_leg) [[unlikely]]
        row = spreads_.row_of(order);
    book.padded_class = 0;
    book.raised += raised_by(order);
    // What rounding leaves of a large order must not be less than nothing.
    book.gross += (1 + 2e-12) * gross_of(row);
    if (order.is_leg) [[unlikely]]
        count_spread(place);
}

// Its legs offset each other only at one set of prices.
void Claims::count_spread(Place leg) {
    if (std::exchange(is_counting_spread_, true)) return;
    for (const Place each : spreads_.legs_beside(leg)) mark(each);
    spreads_.count(leg, purses_.touch(orders_[leg].account));
    is_counting_spread_ = false;
}

void Claims::take_off(const OpenOrder& order, Book& book) {
    const Row& row = book.rows[order.row];
    const double gross = gross_of(row);
    book.raised -= raised_by(order);
    book.gross -= gross;
    const double since_sweep = StretchClasses::stretches[book.stretch_class] * gross;
    const double risen = row.lack_at(prices_.prices());
    book.swept = std::max(0.0, book.swept - std::max(0.0, risen - since_sweep));
}

void Claims::open(Place place, const Claim& claim) {
    OpenOrder& order = orders_[place];
    const AccountId account = order.account;
    Book& book = purses_.book(account);
    order.row = book.rows.take({place, ++opened_}, rows_);
    put_on(place, book, claim);
    if (order.is_option && !book.has_options) has_options_.add(account);
    book.has_options |= order.is_option;
    if (book.rows.size() == 1) set_class(account, book, book.stretch_class);
}

void Claims::change(Place place, const Claim& claim) {
    Book& book = purses_.book(orders_[place].account);
    take_off(orders_[place], book);
    put_on(place, book, claim);
}

void Claims::mark_again(Place place, bool pads) {
    const OpenOrder& order = orders_[place];
    Book& book = purses_.book(order.account);
    take_off(order, book);
    put_on(place, book, standing_claim(order), pads);
}

void Claims::mark(Place place) {
    const OpenOrder& order = orders_[place];
    const model::Mark now = prices_.mark(order.instrument);
    if (purses_.book(order.account).rows[order.row].at != now.underlying ||
        (order.is_option && order.figure != now.volatility)) {
        mark_again(place);
    }
}

void Claims::close(Place place) {
    OpenOrder& order = orders_[place];
    const AccountId account = order.account;
    Book& book = purses_.book(account);
    Purse& purse = purses_.touch(account);
    INVARIANT(book.rows[order.row].is_order);
    take_off(order, book);
    marker_.clear(place, order, purse);
    if (order.is_leg) [[unlikely]]
        spreads_.remove(place, purse);
    book.rows.remove(order.row);
    if (!book.rows.empty()) return;
    INVARIANT(purse.charges == 0);
    if (book.has_options) has_options_.remove(account);
    book.has_options = false;
    book.swept = book.gross = book.raised = 0;
    book.markings = 0;
}

void Claims::set_class(AccountId account, Book& book, std::size_t stretch_class) {
    book.stretch_class = static_cast<std::uint8_t>(stretch_class);
    if ((book.listed_in >> stretch_class & 1) == 0) by_class_[stretch_class].push_back(account);
    book.listed_in |= 1U << stretch_class;
}

void Claims::compact(Rows& rows) {
    chosen_.clear();
    rows.compact(chosen_);
    for (const std::uint32_t row : chosen_) prefetch_to_read(&orders_[rows.owner(row).place]);
    for (const std::uint32_t row : chosen_) orders_[rows.owner(row).place].row = row;
}

// Only a move puts an account in a laxer class, so prices that stand still reserve nothing.
void Claims::sweep(AccountId account, bool for_move) {
    Book& book = purses_.book(account);
    if (book.rows.has_many_holes()) compact(book.rows);
    const auto [lack, surplus] = book.rows.sum_at(prices_.prices());
    book.swept = lack * (1 + Row::rounding);

    Rows::Pads pads{.have_drifted = true};
    if (book.is_padded() && book.rows.size() <= tuning::remark_few_orders)
        pads = book.rows.weigh_pads(prices_.prices(), prices_.strides());
    book.padded_class = StretchClasses::within(pads.borne);

    const Purse& purse = purses_[account];
    const double most = reserve_max(purse, book.swept);
    // A new uplift costs a settling, and often a report. So the old one stays if it is about right.
    const double left = (purse.uplift - book.swept) * (1 - Row::rounding);
    const bool keeps = for_move && left >= tuning::reserve_kept_min * std::min(most, book.gross) &&
                       left <= tuning::reserve_kept_max * most;
    const double affordable = keeps ? left : most;
    std::uint8_t stretch_class =
        StretchClasses::within(book.gross > affordable ? affordable / book.gross : 1);
    if (!for_move) stretch_class = std::min(stretch_class, book.stretch_class);
    stretch_class = std::max(stretch_class, book.padded_class);
    if (!book.rows.empty()) set_class(account, book, stretch_class);
    if (!keeps) purses_.set_uplift(account, book.swept, book.reserve_in(stretch_class));

    const double loose = book.swept + (pads.have_drifted ? std::min(book.raised, surplus) : 0);
    if (purse.counts() && book.remarked_at_move != moves_ && loose > 0 &&
        (purse.is_scarce() || loose > tuning::remark_part * to_double(purse.free()))) {
        queue(account);
    }
}

void Claims::queue(AccountId account) {
    Book& book = purses_.book(account);
    if (book.is_queued) return;
    book.is_queued = true;
    const bool is_quick = book.rows.size() <= tuning::remark_few_orders;
    is_quick ? to_remark_.push_front(account) : to_remark_.push_back(account);
}

// Its budget is wanted, or the ledger may be about to prove something of it.
bool Claims::must_be_exact(AccountId account) const {
    const Purse& purse = purses_[account];
    return purse.is_scarce() || purse.watched || prices_.is_stopped(account);
}

void Claims::on_prices(PriceGuard::Moved moved) {
    if (moved.due_class < 0) return;
    ++moves_;
    if (moved.has_volatilities) follow_volatilities();
    due_.clear();
    for (int each = 0; each <= moved.due_class; ++each) {
        in_batches(std::span(by_class_[each]), [&](std::span<const AccountId> accounts) {
            for (const AccountId account : accounts) prefetch_to_read(&purses_.book(account));
            for (const AccountId account : accounts) {
                Book& book = purses_.book(account);
                book.listed_in &= ~(1U << each);
                if (!book.is_in(each)) continue;
                due_.push_back(account);
                purses_.prefetch(account);
                prefetch_to_read(&book.rows[0]);
            }
        });
        by_class_[each].clear();
    }
    meter::count("swept", due_.size());
    looking_ahead(
        std::span<const AccountId>(due_),
        [&](AccountId account) { purses_.book(account).rows.prefetch(); },
        [&](AccountId account) { sweep(account, /*for_move=*/true); });
}

std::vector<AccountId> Claims::accounts_with_orders() const {
    std::vector<AccountId> accounts;
    for (std::size_t each = 0; each < by_class_.size(); ++each) {
        std::ranges::copy_if(by_class_[each], std::back_inserter(accounts),
                             [&](AccountId account) { return purses_.book(account).is_in(each); });
    }
    return accounts;
}

// They may be of many accounts, as most have too few to keep the memory busy.
void Claims::mark_chosen(auto mark) {
    if (to_mark_.empty()) return;
    const meter::Job job("marking");
    meter::count("marked_again", to_mark_.size());
    in_batches(std::span(to_mark_), [&](std::span<const Marking> some) {
        for (const Marking& each : some) prefetch_to_read(&orders_[each.place]);
        for (const Stage stage : {Stage::first, Stage::second}) {
            for (const Marking& each : some) prefetch_to_mark(orders_[each.place], stage);
        }
        looking_ahead(
            some, [&](Marking each) { prefetch_tally(orders_[each.place].account); },
            [&](Marking each) { mark(each.place, each.pads); });
    });
    to_mark_.clear();
}

void Claims::choose_rows(std::span<const AccountId> accounts, auto is_chosen) {
    in_batches(accounts, [&](std::span<const AccountId> some) {
        for (const AccountId account : some) prefetch_to_read(&purses_.book(account));
        for (const AccountId account : some) prefetch_to_read(&purses_.book(account).rows[0]);
        looking_ahead(
            some, [&](AccountId account) { purses_.book(account).rows.prefetch(); },
            [&](AccountId account) {
                purses_.book(account).rows.for_each([&](const Row& row, const Rows::Owner& its) {
                    if (is_chosen(row)) to_mark_.push_back({its.place});
                });
            });
    });
}

// No rise allows for a volatility, so these orders are marked at once.
void Claims::follow_volatilities() {
    due_.clear();
    has_options_.append_to(due_);
    choose_rows(due_, [&](const Row& row) {
        return row.steep.value() == 0 && prices_.has_new_volatility(row.slot);
    });
    for (const Marking& each : to_mark_) prefetch_to_read(&orders_[each.place]);
    for (const Marking& each : to_mark_)
        prefetch_to_read(&prices_.instrument(orders_[each.place].instrument));
    std::erase_if(to_mark_, [&](Marking each) {
        const OpenOrder& order = orders_[each.place];
        return !order.is_option || order.figure == prices_.mark(order.instrument).volatility;
    });
    mark_chosen([&](Place place, bool pads) { mark_again(place, pads); });
}

void Claims::on_jumps(const PriceGuard::Leaps& leaps,
                      std::span<const model::Underlyings::Slot> doubted) {
    if (leaps.empty() && doubted.empty()) return;
    enum Why : std::uint8_t { has_leapt = 1, is_doubted = 2 };
    std::vector<std::uint8_t> whys(prices_.underlyings().snapshot().size());
    for (const auto& [slot, left] : leaps) whys[slot] |= has_leapt;
    for (const model::Underlyings::Slot slot : doubted) whys[slot] |= is_doubted;
    choose_rows(accounts_with_orders(), [&](const Row& row) { return whys[row.slot] != 0; });
    due_.clear();
    mark_chosen([&](Place place, bool /*pads*/) {
        OpenOrder& order = orders_[place];
        const std::uint8_t why = whys[order.slot];
        const model::Mark now = prices_.mark(order.instrument);
        const float left = (why & has_leapt) != 0 ? leaps.at(std::uint32_t{order.slot}) : 0;
        if ((why & has_leapt) != 0 && (order.way == model::fall) == (left < now.underlying)) {
            marker_.on_left(place, order, {left, now.volatility});
        } else if ((why & is_doubted) == 0) {
            return;
        }
        mark_again(place);
        if (due_.empty() || due_.back() != order.account) due_.push_back(AccountId{order.account});
    });
    for (const AccountId account : due_) sweep(account);
}

void Claims::choose_to_mark(AccountId account) {
    Book& book = purses_.book(account);
    const Purse& purse = purses_[account];
    const bool is_exact = must_be_exact(account);
    if (is_exact) book.markings = 0;
    const bool pads = book.is_padded();
    const bool has_few = book.rows.size() <= tuning::remark_few_orders;
    const bool takes_all = has_few || book.swept > to_double(purse.free()) + purse.uplift;
    const float exact_part = takes_all ? 0 : tuning::remark_exact_part;
    chosen_.clear();
    book.rows.choose(prices_.prices(), prices_.strides(),
                     {.least = is_exact || has_few ? exact_part : tuning::remark_order_part,
                      .takes_all = takes_all,
                      .drift_max = is_exact ? -1 : float{tuning::padded_drift_max}},
                     chosen_);
    for (const std::uint32_t row : chosen_) to_mark_.push_back({book.rows.owner(row).place, pads});
    if (!is_exact && !pads && !chosen_.empty()) ++book.markings;
}

void Claims::remark_queued() {
    due_.clear();
    for (std::size_t next = 0; next < std::min(to_remark_.size(), tuning::batch_max); ++next) {
        const AccountId account = to_remark_[next];
        prefetch_to_read(&purses_.book(account).rows.owner(0));
        prices_.prefetch_stop(account);
    }
    for (; !to_remark_.empty(); to_remark_.pop_front()) {
        const AccountId account = to_remark_.front();
        Book& book = purses_.book(account);
        if (remarks_left_ <= std::ssize(to_mark_) && book.rows.size() > tuning::remark_few_orders)
            break;
        book.is_queued = false;
        book.remarked_at_move = moves_;
        const std::size_t others = to_mark_.size();
        choose_to_mark(account);
        if (to_mark_.size() > others) due_.push_back(account);
    }
    remarks_left_ = std::max(remarks_left_ - std::ssize(to_mark_), -tuning::remarks_saved_max);
    mark_chosen([&](Place place, bool pads) { mark_again(place, pads); });
    for (const AccountId account : due_) sweep(account);
}

// Their tallies are blank.
void Claims::count_pressed() {
    purses_.take_pressed(due_);
    for (const AccountId account : due_) {
        Book& book = purses_.book(account);
        book.rows.for_each([&](const Row&, Rows::Owner its) { to_mark_.push_back({its.place}); });
        book.remarked_at_move = moves_;
    }
    for (std::size_t next = 0; !spreads_.empty() && next < to_mark_.size(); ++next)
        spreads_.forget_count(to_mark_[next].place);
    mark_chosen([&](Place place, bool pads) {
        orders_[place].is_counted = false;
        mark_again(place, pads);
    });
    for (const AccountId account : due_) sweep(account);
}

// An order is marked again once its print is over, or has lasted. A shock has tens of thousands in
// doubt, so each turn looks at a few.
void Claims::follow_doubts() {
    if (to_review_.empty()) to_review_.assign(marker_.doubted().begin(), marker_.doubted().end());
    const auto some = std::span(to_review_).last(std::min(to_review_.size(), doubted_per_turn));
    for (const Place place : some) prefetch_to_read(&orders_[place]);
    for (const Place place : some) {
        prefetch_to_read(&prices_.instrument(orders_[place].instrument));
        prices_.spans().prefetch(index_of(orders_[place].instrument));
    }
    for (const Place place : some) {
        // It may have ended, and another have its place.
        if (orders_[place].is_doubted && !marker_.is_in_doubt(place, orders_[place]))
            to_mark_.push_back({place});
    }
    to_review_.resize(to_review_.size() - some.size());
    mark_chosen([&](Place place, bool pads) { mark_again(place, pads); });
}

void Claims::on_turn() {
    if (!marker_.doubted().empty()) follow_doubts();
    remarks_left_ = std::min(remarks_left_ + tuning::remarks_per_turn, tuning::remarks_saved_max);
    prefetched_ = nullptr;
}

void Claims::settle() {
    count_pressed();
    for (const AccountId account : purses_.touched()) {
        const Book& book = purses_.book(account);
        if (book.is_padded() && must_be_exact(account)) queue(account);
        const double reserve = book.reserve_in(book.stretch_class);
        if (reserve > 2 * reserve_max(purses_[account], book.swept)) {
            sweep(account);
        } else {
            purses_.set_uplift(account, book.swept, reserve);
        }
    }
    if (!to_remark_.empty()) remark_queued();
}

void Claims::revise(std::span<const InstrumentId> instruments,
                    const std::function<void()>& change_contracts) {
    std::vector<bool> is_revised(prices_.underlyings().instruments());
    for (const InstrumentId id : instruments) is_revised[index_of(id)] = true;
    const std::vector<AccountId> accounts = accounts_with_orders();
    // They leave by the scenarios that they came by.
    std::vector<std::pair<Place, Claim>> cleared;
    for (const AccountId account : accounts) {
        Book& book = purses_.book(account);
        book.rows.for_each([&](const Row& row, Rows::Owner owner) {
            OpenOrder& order = orders_[owner.place];
            if (!row.is_padded && !is_revised[index_of(order.instrument)]) return;
            cleared.emplace_back(owner.place, standing_claim(order));
            take_off(order, book);
            marker_.clear(owner.place, order, purses_.touch(account));
        });
    }
    change_contracts();
    marker_.on_new_contracts();
    for (const auto& [place, claim] : cleared)
        put_on(place, purses_.book(orders_[place].account), claim);
    // All strides are new.
    for (const AccountId account : accounts) {
        Book& book = purses_.book(account);
        book.gross = 0;
        book.rows.for_each([&](const Row& row, Rows::Owner) { book.gross += gross_of(row); });
        sweep(account);
    }
}

inline void Claims::prefetch_to_price(AccountId account, InstrumentId instrument) const {
    const InstrumentLine& line = prices_.instrument(instrument);
    prices_.prefetch_doubts(account, line);
    if (purses_[account].counts()) prefetch_whole(prices_.cells(instrument));
}

void Claims::prefetch_to_open(AccountId account, InstrumentId instrument, Stage stage) {
    const Purse& purse = purses_[account];
    const InstrumentLine& line = prices_.instrument(instrument);
    if (stage == Stage::first) {
        purse.prefetch();
        prices_.spans().prefetch(index_of(instrument));
        return prefetch_to_read(&line);
    }
    purse.book.rows.prefetch_to_take();
    if (purse.tally != nullptr) purse.tally->prefetch_sums();
    prices_.prefetch_price(line.slot.load(std::memory_order_relaxed));
    prefetch_to_price(account, instrument);
}

void Claims::prefetch_to_close(const OpenOrder& order, Stage stage) {
    const Purse& purse = purses_[order.account];
    if (stage == Stage::first) {
        purse.prefetch();
        prices_.prefetch_price(order.slot);
        return marker_.prefetch_to_clear(order);
    }
    prefetch_to_read(&purse.book.rows[order.row]);
    if (purse.tally != nullptr) purse.tally->prefetch_sums();
}

void Claims::prefetch_to_mark(const OpenOrder& order, Stage stage) {
    prefetch_to_close(order, stage);
    if (stage == Stage::second) return prefetch_to_price(order.account, order.instrument);
    prices_.spans().prefetch(index_of(order.instrument));
    prefetch_to_read(&prices_.instrument(order.instrument));
}

}  // namespace headroom::gateway
