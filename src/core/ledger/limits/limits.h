// Keeps each account's limit and terms in step with its runs, fills, operators and prices.
//
// In every scenario in which a gateway could approve an order, this must hold:
//
//   budgets and debts + fills on their way + what is held by scenario  <=  room
//
// Nothing is granted, and no stop is lifted, unless it is sure to. A fill can't break it, since its
// gateway gives up at least what it costs. Prices can, and the account is then stopped at once. A
// new limit goes into the books only when it holds, or when every gateway is frozen.
#pragma once

#include "ledger/account_state.h"
#include "ledger/lending/allotments.h"
#include "ledger/limits/adopted_spreads.h"
#include "ledger/prices/blind_spots.h"
#include "ledger/statements/sizing.h"

namespace headroom::ledger {

class Limits {
public:
    Limits(Office& office, const Sessions& sessions, Marks& marks, const BlindSpots& blind_spots,
           Allotments& allotments, Escrow& escrow)
        : office_(office),
          sessions_(sessions),
          marks_(marks),
          blind_spots_(blind_spots),
          allotments_(allotments),
          escrow_(escrow) {}

    // Valuations that nothing depends on stop once a round has done its share.
    // While the word on prices is late, so do those that would only keep a quiet account open.
    void begin_round(Instant now, const prices::Swings& swings, bool is_word_late);

    static void on_run(records::RunCompleted run, Safety& safety);
    // The account's cash, cap or adopted orders have changed in some way other than a fill.
    static void on_book_changed(Safety& safety) {
        safety.needs_valuing = safety.listing.needs_comparing = true;
    }
    void on_booked(Instant now, const DropEvent& event, Safety& safety);
    // Call it once the books have the fills as reported.
    void on_fills(Seat seat, const FillUsage& fills) const;

    enum class Occasion : std::uint8_t { change, look, levelling };
    void review(Instant now, AccountId id, AccountState& state, Occasion occasion);
    // What may happen to an account before it needs another review.
    struct Leeway {
        double drift_max =
            0;  // Its drift must be no more than this, with the rise of what is unseen,
        double drift_min = -HUGE_VAL;  // and less its doubt no less than this.
        double unseen = 0;
        double fills = 0;                // In money.
        double blindness = HUGE_VAL;     // What a blind spot that comes later may hide, in money,
        bool is_stopped_unseen = false;  // It may open again once a blind spot ends.
        double stake = 0;                // of at most this.
        bool may_open_unseen = false;    // No look will find that it has room again.
    };
    // Call it after a review and the grants that followed.
    Leeway set_allowance(Instant now, AccountId id, AccountState& state);

    // Call it between two reviews.
    void on_evidence(Instant now, AccountId id, AccountState& state,
                     const Inquests::Evidence& evidence);
    [[nodiscard]] Inquests& inquests() { return inquests_; }

    // Whether the account needs another review soon, even if nothing is reported.
    [[nodiscard]] static bool is_waiting(const Safety& safety);

    // Since the last call.
    [[nodiscard]] std::size_t take_holdings_valued() { return std::exchange(holdings_valued_, 0); }
    [[nodiscard]] Sheets& sheets() { return sheets_; }

    // These grow until the caller clears them.
    std::vector<AccountTerms> changed_terms;
    // For those of them that got stricter: what must hold until the new terms arrive.
    std::vector<AccountTerms> early_bounds;
    bool has_new_stops = false;

private:
    // One account under review.
    struct Case {
        Instant now;
        AccountId id{};
        const AccountBook& book;
        Safety& safety;
        const Allocation& allocation;
        double claimed = 0;
        bool must_look = true;
        bool is_for_look = false;
        double excused = 0;  // The part of that which is about to be reported as counted twice.

        // What counts in every scenario beside what is held there, for an order in a stop.
        [[nodiscard]] double taken_in_stop() const;
        // What is left beside these claims: in every scenario, and where a gateway has a stock.
        [[nodiscard]] double left() const;
        [[nodiscard]] double left_where_stocked() const;
        [[nodiscard]] double spare() const;
    };

    [[nodiscard]] double claimed_of(AccountId id, const AccountState& state) const;
    void note_confirmed(const Case& each) const;
    void look(Case& each) const;
    void value(Case& each);
    [[nodiscard]] bool is_worth_valuing(const Case& each) const;
    void sum_up(Case& each) const;
    void make_way(Case& each, Allocation& allocation);
    void settle_limit(Case& each);
    void put_run_off(Case& each, Allocation& allocation);
    void set_stop(Case& each);
    [[nodiscard]] Terms stop_of(const Case& each) const;
    void set_ceiling(const Case& each) const;
    void offer(const Case& each) const;
    void set_fit(Case& each) const;

    // In limits_allowance.cpp.
    void set_amounts(const Case& each, double left);
    [[nodiscard]] double beside_claims(AccountId id) const { return escrow_.slope_max(id); }
    [[nodiscard]] static Pledge binding_pledge(const Safety& safety);
    void keep_pledge(Safety& safety, Pledge pledge);
    void inherit_pledge(const Case& each);
    [[nodiscard]] double slope_out(const Case& each) const;  // All that is on no sheet.
    void fit_to_pledge(const Case& each) const;
    bool spare_allowance(Case& each, Allocation& allocation);
    void follow_sheet(const Case& each, double tolerated);
    void tell(const Case& each);

    // In limits_deficit.cpp.
    void watch_deficit(Case& each);
    void set_deficit(const Case& each, double excess);
    [[nodiscard]] bool can_prove(const Case& each) const;
    [[nodiscard]] bool may_be_by_print(const Case& each,
                                       std::span<const RestingOrder> orders) const;
    [[nodiscard]] std::optional<std::uint8_t> full_scenario(const Case& each) const;

    Office& office_;
    const Sessions& sessions_;
    Marks& marks_;
    const BlindSpots& blind_spots_;
    Allotments& allotments_;
    Escrow& escrow_;
    bool loans_are_quick_ = false;
    bool is_word_late_ = false;
    Lag lag_{office_.settings};
    Sheets sheets_{marks_};
    Inquests inquests_{office_, sessions_};
    AdoptedSpreads adopted_spreads_;
    std::size_t holdings_valued_ = 0;
    std::ptrdiff_t holdings_left_ = PTRDIFF_MAX;  // A new leader values all that is in doubt.
};

}  // namespace headroom::ledger
