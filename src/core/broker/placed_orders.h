// The life of each order at a real venue. It stays in the book, and so stays charged, from before
// it is sent until the venue has said that it is over.
#pragma once

#include "broker/askers.h"
#include "broker/attribution.h"
#include "broker/handover.h"
#include "broker/orphans.h"
#include "broker/own_names.h"
#include "broker/proofs.h"
#include "broker/security_index.h"
#include "broker/spread_tickets.h"
#include "broker/tickets.h"
#include "broker/trades.h"
#include "venue/orders.h"

namespace headroom::broker {

struct Arrival;
class UnclaimedFills;

// Differs once the instrument has been split, loaded or retired. It is never zero.
std::uint32_t hash_contract(const Reference& reference, InstrumentId id);

class PlacedOrders final : public venue::Orders {
public:
    struct Kept {
        Tickets::Saved tickets;
        std::vector<std::uint32_t> closing;
        adapter::State state = adapter::State::down;
        std::vector<Orphans::Orphan> orphans;
        Askers::Saved mass_cancels;
    };
    // The numbers of the tickets that the venue has yet to be asked about.
    struct Unasked {
        std::vector<std::uint64_t> overtaken;
        std::vector<std::uint64_t> abandoned;
    };
    // How the venue may count and name some tickets, by their numbers.
    struct Habits {
        std::vector<std::pair<std::uint64_t, Quantity>> unshown;
        std::vector<std::pair<std::uint64_t, std::uint64_t>> aliases;
    };
    // The same for one ticket.
    struct Notes {
        Quantity unshown = 0;
        std::uint32_t alias = 0;
        std::uint16_t has_alias = 0;
        std::uint16_t is_awaited = 0;
    };
    struct Surroundings {
        Host& host;
        std::uint32_t index;  // Of this exchange node.
        const Reference& reference;
        SecurityIndex& securities;
        Stops& stops;
        Outlet& outlet;
        const Circumstances& circumstances;
    };

    PlacedOrders(const Settings& settings, venue::Logins& logins, venue::Clearing& clearing,
                 venue::ExchangeObserver& observer, const Surroundings& around);

    // These are in placed_orders_own.cpp, with all else about the orders that callers send.
    void on_request(Instant now, venue::Login& login, const OrderRequest& request,
                    const Handling& handling, std::string_view labels) override;
    [[nodiscard]] bool follows(RequestKind kind) const override;
    // The event under these books' name, if it has a caller's name for an open order.
    std::optional<adapter::Event> with_own_name(Instant now, const adapter::Event& event);
    // For a drop copy's word that an order is new, which gives a caller's order its OrderID.
    void on_shown_as_new(const adapter::Event& event);
    // Whether a caller may yet report this fill of no known order.
    bool may_be_own(const adapter::Event& fill);
    // And whether it could, as an outside trade, cancel a reduce-only order meanwhile.
    bool may_be_own_beside_a_close(const adapter::Event& fill);
    // Whether a caller's order, open or ended, has the name and the count of this state.
    bool is_count_of_own(const adapter::Event& state);
    // Ends those that the drop copy has shown to be over, once their callers are gone or a cancel
    // waits.
    void end_shown_own(Instant now);
    // Has each such fill that a caller has reported booked again, as its order's.
    // `book` is also given the fill as it came.
    void claim_own_fills(Instant now, UnclaimedFills& unclaimed,
                         const std::function<void(const Arrival&, const adapter::Event&)>& book);

    void set_state(adapter::State state);
    // See NamesInUse.
    void on_turns_in_use(std::uint32_t turns) { turns_in_use_ = std::max(turns_in_use_, turns); }
    [[nodiscard]] bool is_up() const { return state_ == adapter::State::up; }
    void ask_about_all(Instant now);
    void on_restart(Instant now);
    void on_tick(Instant now);
    // For any news but a trade.
    void on_event(Instant now, const adapter::Event& said, Price stop_price);

    // These are in placed_orders_spreads.cpp. The first is empty unless it is about a spread.
    std::optional<std::vector<adapter::Event>> split_by_leg(Instant now,
                                                            const adapter::Event& event);
    SpreadTickets spread_of(const Ticket& leg) { return {tickets_, leg}; }
    // Stops the account while one leg has booked more than its share.
    void check_balance(Instant now, const SpreadTickets& spread, bool has_undone);

    Tickets& tickets() { return tickets_; }
    Handover& handover() { return handover_; }
    [[nodiscard]] const Handover& handover() const { return handover_; }
    Attribution& attribution() { return attribution_; }
    [[nodiscard]] std::uint64_t last_ticket() const { return tickets_.last_number(); }
    Ticket* ticket(std::uint64_t number) { return tickets_.find(number); }
    // Whether a fill with no name should wait for the answer to an order up to `last_ticket`. As an
    // outside trade it would count twice, and could cancel a reduce-only order.
    bool may_yet_claim(const adapter::Event& fill, std::uint64_t last_ticket);
    // Whether such a fill may be of an order or amend whose answer would give its OrderID.
    bool may_be_unanswered(const adapter::Event& fill);
    void set_venue_id(std::uint64_t number, const std::string& venue_id);
    [[nodiscard]] std::vector<OrderIds::Print> venue_ids_of(const Ticket& ticket) const;
    // It counts those of orders that have fills.
    [[nodiscard]] std::uint64_t venue_ids_learned() const { return venue_ids_learned_; }
    // See OvertakingFill.
    bool overtakes_an_answer(const adapter::Event& fill);
    void on_new_day() { tickets_.on_new_day(), forget_ended_own_names(); }
    void on_load() { proofs_.on_load(); }
    // False if each fill of it that is still to come is later than every cutoff.
    [[nodiscard]] bool may_owe_old_fills(const Ticket& ticket) const;
    // Books it.
    void on_fill(Instant now, Tickets::Named order, const adapter::Event& fill,
                 FillRole role = FillRole::trade);
    // Tells the order's gateway. Lots that a correction adds are booked as a fill, and returned.
    std::int32_t on_undone(Instant now, std::uint64_t number, const Trade& before,
                           const Trade& after, const adapter::Event& event,
                           FillRole role = FillRole::trade, std::uint16_t later_twins = 0);
    // For what a bust or correction says is open of the order.
    void on_put_back(Instant now, std::uint64_t number, const adapter::Event& event,
                     bool undid_lots);
    // The venue counts these lots, and an operator has settled them.
    void count_by_hand(Instant now, Ticket& ticket, Quantity lots);
    void take_count(Instant now, Ticket& ticket, Quantity reported) {
        ticket.reported = reported;
        review(now, ticket);
    }
    // See DropKind::counted.
    void count_for_the_day(const Ticket& ticket, Quantity lots, Price price);
    // Whether the event's order has filled more, by the venue's word, than is booked.
    bool lacks_fills(const adapter::Event& event);

    // The open orders whose busts version 1 of the books may have had, as it didn't count those.
    [[nodiscard]] std::vector<std::uint64_t> uncounted() const;
    // For such an order, whatever the venue's count lacks was undone.
    void take_first_count(Ticket& ticket, Quantity filled);

    // These five are in placed_orders_lost.cpp. The first two are for LostRequests.
    void count_as_lost(std::string_view id);
    void count_lost_in(const adapter::Event& event);
    // For a fill with no name. Its order may come to have a ticket.
    bool may_be_of_a_lost_order(const adapter::Event& fill);
    // For an order that only its venue remembered, with this number in its name.
    void adopt(Instant now, venue::Login& login, const OrderRequest& order, std::uint64_t number);
    // Once it has been given that one's reports.
    void give_up_adopted(Instant now, Ticket& ticket);
    // On an operator's word. False unless the order waits for the venue.
    bool end(Instant now, std::string_view id);
    void forget(const std::set<AccountId>& accounts) { tickets_.forget_ended(accounts); }
    // Of the orders that have ended. See superseded_contract.
    void supersede_if(const std::function<bool(InstrumentId)>& is_loaded);
    // Those that it may end.
    void list(std::vector<std::string>& lines);

    bool may_close(const venue::Login& login) override;
    [[nodiscard]] std::uint64_t loose_ends() const override {
        return strays_ + orphans_.size() + handover_.parked().size();
    }
    [[nodiscard]] std::uint64_t cancels_waiting() const override;
    [[nodiscard]] std::uint64_t day_orders() const override;
    // See Counter::doubt().
    [[nodiscard]] std::string doubt() const;

    [[nodiscard]] Notes notes_on(const Ticket& ticket) const;
    Whole order_of(const Ticket& open) { return whole(slot_of(open)); }
    [[nodiscard]] Kept keep(bool with_tickets) const;
    [[nodiscard]] Unasked unasked() const;
    void restore_unasked(const Unasked& unasked);
    [[nodiscard]] Habits habits() const;
    void restore_habits(const Habits& habits);
    [[nodiscard]] OrderIds::Saved order_ids() const { return tickets_.venue_ids().save(); }
    void restore_order_ids(Instant now, const OrderIds::Saved& saved) {
        tickets_.venue_ids().restore(now, saved);
    }
    // After the orders themselves. False if they don't fit.
    [[nodiscard]] bool take_back(Instant now, Kept kept, std::span<const std::uint64_t> uncounted,
                                 std::uint32_t version);

private:
    using Slot = venue::Slot;
    // The OrderID in a report. It is `in_force` if the report or the ticket has none.
    enum class OrderName : std::uint8_t { in_force, former, another };

    static constexpr Duration amend_patience = 8s;   // The wait after the third question.
    static constexpr Duration answer_patience = 1s;  // And before the first.

    [[nodiscard]] bool can_take(const venue::Login& login, const OrderRequest& request,
                                const Handling& handling) const override;
    // No order leaves a shadow cluster, and a caller's own doesn't come this way.
    [[nodiscard]] bool passes(int tag) const override {
        return is_shadow_ || takes_own_ || outlet_.passes(tag);
    }
    [[nodiscard]] bool may_have_started(const venue::Login& login,
                                        const OrderRequest& request) const override;
    [[nodiscard]] bool is_known(const OrderRequest& request) const;
    void start(Instant now, Slot slot, const OrderRequest& request,
               const Handling& handling) override;
    void amend(Instant now, Slot slot, const OrderRequest& request, const Handling& handling,
               bool fits) override;
    void label_cancel(Slot slot, std::string_view labels) override;
    void cancel(Instant now, Slot slot) override;
    void cancel_for(Instant now, Slot slot, venue::Login& asker, const Token& token) override;
    void answer_mass_cancel(venue::Login& asker, const Token& token,
                            std::span<const Slot> slots) override;
    Pending pending_for(Slot slot) override;

    void end_legs(Instant now, const ByLeg<Slot>& legs, venue::EventKind kind) override;
    void start_spread(Instant now, Slot last);
    void send_for_spread(adapter::Ask ask, const Ticket& leg, std::uint64_t version);
    Ticket* leg_named_in(const adapter::Event& event);
    std::optional<adapter::Event> trade_by_leg(Instant now, const SpreadTickets& spread,
                                               adapter::Event trade, const Ticket& named);

    void on_word(Instant now, const venue::Login& teller, const Report& word);
    Ticket* own_ticket(const Token& token);
    void send_own(adapter::Ask ask, const Ticket& ticket, const Terms& terms,
                  std::uint64_t version);
    void wait_afresh(Instant now, Ticket& ticket);
    [[nodiscard]] bool may_claim(const Ticket& ticket, const adapter::Event& fill);
    [[nodiscard]] bool may_be_of(const adapter::Event& event, const OrderRequest& terms);
    void forget_ended_own_names();
    // Null unless a report may still come under its caller's names.
    [[nodiscard]] const Ticket* bearer(std::uint64_t number) const;
    [[nodiscard]] bool has_namesake(const Ticket& ticket, const std::string& name) const;
    std::vector<std::uint64_t> own_tickets_named_in(const adapter::Event& event);
    std::vector<Slot> own_slots_like(const adapter::Event& event);
    // The only open order that has the event's name now, or null.
    Ticket* own_ticket_named_in(const adapter::Event& event);
    [[nodiscard]] bool has_other_id(const adapter::Event& event, const Ticket& ticket) const;
    // A count of the venue's, less any busted lots that it is seen to have still.
    [[nodiscard]] Quantity net_count(const Ticket& ticket, Quantity count, Quantity booked) const;
    // Empty if it stays as it is.
    std::optional<adapter::Event> with_net_count(const Ticket& ticket, const adapter::Event& said);
    // The open orders that a fill may be of, if it names none.
    std::vector<Slot> slots_like(const adapter::Event& fill);

    // These are in placed_orders_doubts.cpp. The two that doubt are false if the report stands.
    [[nodiscard]] OrderName name_in(const Ticket& ticket, const adapter::Event& event) const;
    bool doubts_end(Instant now, Ticket& ticket, std::uint64_t version, OrderName name,
                    const adapter::Event& end);
    [[nodiscard]] bool may_precede_its_amend(const Ticket& ticket, std::uint64_t version,
                                             OrderName name, const adapter::Event& end) const;
    static void settle_shown_end(Ticket& ticket, bool is_amend_accepted);
    bool doubts_rejection(Instant now, Ticket& ticket, std::uint64_t version,
                          const adapter::Event& event);
    void on_kept(Instant now, Ticket& ticket, const adapter::Event& event);
    void on_pending(Instant now, Ticket& ticket, const adapter::Event& event);

    void on_end_told(Instant now, Ticket& ticket, const adapter::Event& event);
    void on_rumour(Instant now, Ticket& ticket, const adapter::Event& event);
    // The version that a report of an open order speaks of, given the one that it names.
    std::uint64_t version_shown(Instant now, Ticket& ticket, std::uint64_t named,
                                const adapter::Event& event, Price stop_price);
    void on_open(Instant now, Ticket& ticket, std::uint64_t version, const adapter::Event& event);
    void on_accepted(Instant now, Ticket& ticket, std::uint64_t version);
    void check_charge(Instant now, Ticket& ticket, const adapter::Event& event);
    void give_up(Instant now, Ticket& ticket, std::string_view why);
    void on_rejected(Instant now, Ticket& ticket, std::uint64_t version, std::string_view why = {});
    void on_ended(Instant now, Ticket& ticket);
    void count_fill(Instant now, Ticket& ticket, const Report& fill, FillRole role);
    void check_traded_again(Instant now, Ticket& ticket, const adapter::Event& trade);
    // After any change of a ticket.
    void review(Instant now, Ticket& ticket);
    Token token_of(const Ticket& ticket);
    bool has_unlistable_order(const venue::Login& login);
    [[nodiscard]] bool holds_up_a_close(const Ticket& ticket) const;
    void abandon_amend(Instant now, Ticket& ticket);
    void stop_waiting_for_amend(const Ticket& ticket);
    void settle_amend(Instant now, Ticket& ticket, bool accepted);
    void settle_labels(Ticket& ticket, bool accepted);
    void take_terms(Instant now, Ticket& ticket, const Terms& amend);
    void finish(Instant now, Ticket& ticket, Stage stage);
    void want_cancel(Instant now, Ticket& ticket);
    void send_cancel(Instant now, Ticket& ticket);
    void cancel_by_each_name(Ticket& ticket);
    void send(adapter::Ask ask, const Ticket& ticket, const Terms& terms, std::uint64_t version);
    std::uint64_t next_version(Ticket& ticket);
    void note_venue_id(Tickets::Named order, const std::string& venue_id);
    DropEvent drop_event_of(const Ticket& ticket, const Terms& terms, DropKind kind);
    void record_names(const Ticket& ticket, const Terms& terms, const std::string& venue_id);
    void tell_ledger(const DropEvent& event);
    void alert(const Ticket& ticket, std::string_view what);
    Ticket& ticket_in(Slot slot) { return tickets_.at(numbers_[slot]); }
    Slot slot_of(const Ticket& ticket);

    bool is_shadow_;
    Host& host_;
    const Reference& reference_;
    SecurityIndex& securities_;
    Stops& stops_;
    Outlet& outlet_;
    const Circumstances& circumstances_;
    Tickets tickets_;
    Attribution attribution_;
    Orphans orphans_;
    Handover handover_;
    Proofs proofs_{tickets_, reference_, outlet_};
    Askers askers_{logins_};
    std::deque<std::uint64_t> numbers_;              // By slot, or zero.
    std::map<std::uint32_t, std::uint64_t> amends_;  // How many are unanswered, by login.
    std::set<std::uint32_t> closing_;                // Logins that wait for that to be none.
    bool has_new_close_ = false;
    mutable bool has_told_of_sharing_ = false;
    std::uint32_t turns_in_use_ = 0;
    std::uint64_t strays_ = 0;
    std::uint64_t venue_ids_learned_ = 0;
    std::set<std::uint64_t> uncounted_;
    // These have a bust or correction that the order session may not have reached. Its figures then
    // still have the undone lots, so only the answer to a question a second later is believed.
    std::set<std::uint64_t> overtaken_;
    // Lots that only the drop copy has undone. The order session's count may keep them for good.
    std::map<std::uint64_t, Quantity> unshown_;
    // The other version by which the venue may know an order, as only a status settled its amend.
    std::map<std::uint64_t, std::uint64_t> aliases_;
    std::set<std::uint64_t> abandoned_;  // An operator ended these while no cancel could be sent.
    std::set<std::uint64_t> kept_;       // A cancel of these was refused. It is not saved.
    OwnNames own_names_;
    std::set<std::uint64_t> shown_ends_;  // See Ticket::count_at_shown_end.
    bool has_own_ = false;                // Some ticket is, or has been.
    bool has_legs_ = false;               // Likewise.
    bool takes_own_ = false;              // During on_request().
    std::uint64_t adopted_number_ = 0;    // During adopt().
    bool follows_v1_ = false;
    bool follows_v2_ = false;
    bool follows_v4_ = false;
    bool follows_v5_ = false;
    adapter::State state_ = adapter::State::down;
};

}  // namespace headroom::broker
