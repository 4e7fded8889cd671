// What open orders hold of their account's budget, kept up to date as prices move.
//
// A buy at 100 that was charged 12 needs 16.4 once the price is 95. Marking it again costs several
// cache misses, and a fall would do that to millions of orders at once. So an order keeps the hold
// of its last mark, and the account carries one uplift for what they have all risen since. A sweep
// sums that from one small row for each order. An account with budget to spare adds a reserve to
// its uplift, and is swept only once some price may have used that up.
//
// The uplift is the same in every scenario. So an account that counts by scenario has its orders
// marked again after all, a few in each turn. An order never holds less money than its token says,
// since an amend is charged only for the difference.
//
// With no budget free, each tick would mean a new mark, a debt and a grant. So orders that keep
// being marked hold a small pad for the next moves. It counts only in the scenarios where they
// lose, proves nothing, and comes off once the budget is wanted.
#pragma once

#include <deque>
#include <functional>

#include "gateway/orders/open_spreads.h"
#include "gateway/purses.h"

namespace headroom::gateway {

class Claims {
public:
    using Place = SerialMap::Place;

    Claims(Slab<OpenOrder>& orders, Purses& purses, const PriceGuard& prices,
           std::size_t orders_expected);

    void open(Place place, const Claim& claim);
    // For an order that `is_leg`. It comes before open().
    void add_leg(Place place, const Handling& handling) { spreads_.add(place, handling); }
    void change(Place place, const Claim& claim);
    void close(Place place);
    // Brings the order's own hold up to present prices.
    void mark(Place place);

    // Takes the orders in these instruments out, has their contracts changed, and marks them again.
    void revise(std::span<const InstrumentId> instruments,
                const std::function<void()>& change_contracts);
    void on_prices(PriceGuard::Moved moved);
    // A sudden step frees no order that was open before it. And no rise allows for where else a
    // doubted price may be. So the orders in these slots are marked at once.
    void on_jumps(const PriceGuard::Leaps& leaps,
                  std::span<const model::Underlyings::Slot> doubted);
    // Call it before the purses settle.
    void settle();
    // Lets a few more orders be marked.
    void on_turn();

    [[nodiscard]] std::vector<AccountId> accounts_with_orders() const;
    // Those of the account's orders. So many come first that are the newest, in order.
    [[nodiscard]] std::vector<Place> places_of(AccountId account, std::size_t sorted = 0) const;
    [[nodiscard]] std::size_t count_of(AccountId account) const {
        return purses_[account].book.rows.size();
    }
    // What these lots would lose if they were open.
    [[nodiscard]] Prospect losses_of(InstrumentId instrument, Side side, Money unit_charge,
                                     double lots) {
        return marker_.prospect(instrument, side, unit_charge, lots);
    }

    [[nodiscard]] const OpenSpreads& spreads() const { return spreads_; }

    // Memory is fetched in two stages, each for a whole batch. The first finds the addresses for
    // the second. A prefetch that misses the TLB holds up all but the next few hundred
    // instructions, so only those of a tight loop overlap.
    enum class Stage : std::uint8_t { first, second };
    void prefetch_to_open(AccountId account, InstrumentId instrument, Stage stage);
    void prefetch_to_close(const OpenOrder& order, Stage stage);
    void prefetch_to_mark(const OpenOrder& order, Stage stage);
    // It has many lines on a page that is known by then, so it comes a few orders before the work.
    void prefetch_tally(AccountId account) {
        const Purse& purse = purses_[account];
        // Orders come in bursts of one account.
        if (purse.counts() && std::exchange(prefetched_, purse.tally) != purse.tally)
            purse.tally->prefetch_use();
    }

private:
    struct Marking {
        Place place = 0;
        bool pads = false;
    };

    void put_on(Place place, Book& book, const Claim& claim, bool pads = false);
    void take_off(const OpenOrder& order, Book& book);
    void mark_again(Place place, bool pads = false);
    [[gnu::noinline]] void count_spread(Place leg);
    [[nodiscard]] double gross_of(const Row& row) const;
    void set_class(AccountId account, Book& book, std::size_t stretch_class);
    void compact(Rows& rows);
    void sweep(AccountId account, bool for_move = false);
    [[nodiscard]] bool must_be_exact(AccountId account) const;
    void queue(AccountId account);
    void count_pressed();
    void remark_queued();
    void choose_to_mark(AccountId account);
    void choose_rows(std::span<const AccountId> accounts, auto is_chosen);
    void mark_chosen(auto mark);
    void follow_volatilities();
    void follow_doubts();
    void prefetch_to_price(AccountId account, InstrumentId instrument) const;

    Slab<OpenOrder>& orders_;
    Purses& purses_;
    const PriceGuard& prices_;
    Marker marker_;
    OpenSpreads spreads_{orders_, marker_, prices_};
    bool is_counting_spread_ = false;
    Arena rows_;
    // Each account that has open orders is in its class's list, and stays in others until they are
    // due.
    std::array<std::vector<AccountId>, StretchClasses::stretches.size()> by_class_;
    AccountSet has_options_;
    std::vector<AccountId> due_;
    std::vector<Marking> to_mark_;
    std::vector<std::uint32_t> chosen_;  // Rows of one account.
    std::deque<AccountId> to_remark_;
    std::vector<Place> to_review_;  // They were in doubt.
    const Tally* prefetched_ = nullptr;
    std::ptrdiff_t remarks_left_ = 0;
    std::uint16_t moves_ = 0;
    std::uint32_t opened_ = 0;
};

}  // namespace headroom::gateway
