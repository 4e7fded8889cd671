// The open orders of one exchange node, and all that gateways and ledgers may ask about them. A
// subclass decides what becomes of each: a script, or a real venue.
#pragma once

#include "protocol/deficit.h"
#include "protocol/spread.h"
#include "venue/book.h"
#include "venue/clearing.h"
#include "venue/former_serials.h"
#include "venue/handlings.h"
#include "venue/known_positions.h"
#include "venue/logins.h"
#include "venue/order_traders.h"

namespace headroom::venue {

class Orders {
public:
    // An older order counts as this old, and so does one whose age an earlier release didn't save.
    static constexpr Duration age_max = 24h;

    struct Saved {
        std::uint64_t orders_received = 0;
        std::vector<OpenOrder> orders;  // With `due` counted from the moment of saving.
    };

    // All that is kept of one.
    struct Whole {
        OpenOrder order;
        Instant arrived;
        std::vector<Handled> handled;  // One at most.
        std::vector<std::uint64_t> former_serials;
    };
    struct UnfinishedList {
        std::uint32_t login = 0;
        std::uint32_t shard = 0;
        std::uint64_t next_serial = 0;
    };

    Orders(const Settings& settings, std::size_t accounts, Logins& logins, Clearing& clearing,
           ExchangeObserver& observer);
    virtual ~Orders() = default;

    // The login must be open.
    virtual void on_request(Instant now, Login& login, const OrderRequest& request,
                            const Handling& handling, std::string_view labels);
    // Whether it takes this kind of request from protocol/own_connection.h.
    [[nodiscard]] virtual bool follows(RequestKind /*kind*/) const { return false; }
    // These four leave the orders that arrived after `decided`.
    void cancel_account(Instant now, Instant decided, const AccountCancel& request,
                        CancelCause cause, std::span<const Closable> spared = {});
    void trim_reduce_only(Instant now, Instant decided, const Closable& limit);
    void cancel_login(Instant now, Instant decided, const Login& login, CancelCause cause);
    void cancel_trader(Instant now, Instant decided, TraderKey trader);
    struct Resting {
        std::vector<RestingOrder> orders;
        std::size_t passed_over = 0;  // Those too that are not listed.
    };
    // These two are in orders_deficit.cpp.
    [[nodiscard]] Resting resting_of(Instant now, AccountId account,
                                     bool only_reduce_only = false) const;
    void cancel_for_deficit(Instant now, const Token& token);
    void on_shard_heard(Instant now, std::uint32_t shard) { positions_.on_shard_heard(now, shard); }
    void on_positions(Instant now, const HeldPositions& told) { positions_.on_told(now, told); }
    void on_corrections(const CorrectionsInUse& used) { positions_.on_corrections(used); }
    void on_edition(std::uint32_t edition) { positions_.on_edition(edition); }
    // Cancels the reduce-only orders that changes since the last call have left nothing to close.
    void guard_reduce_only(Instant now);
    // Rejects the legs that have waited too long for the rest of their spreads.
    void end_broken_spreads(Instant now);
    void cancel_on_disconnect(Instant now, const Login& login);
    void end_days_before(Instant now, Date date);
    // Of the orders that outlive a day, cancels those in `ending` and counts the others.
    std::uint64_t keep_lasting(Instant now, std::span<const InstrumentId> ending);
    // Puts the answer to a CloseLogin on the shard's drop copy. After sums, the list itself is left
    // to continue_lists(), which adds to it as fast as the shard saves it.
    void list_orders(const Login& login, const CloseLogin& request, bool with_sums);
    // For a shard that may have lost the first list. It takes no harm from a second.
    void list_again(Login& login, std::uint32_t shard);
    // As a579be9 did. A replay of its inputs must put as many events on the drop copies.
    void sum_all_orders_alike() { sums_alike_ = true; }
    void sum_without_marks() { sums_have_marks_ = false; }  // Likewise, as bcb2ba6 did.
    void continue_lists();
    [[nodiscard]] std::uint64_t unlisted() const;
    void on_moves() { unasked_.clear(); }
    void finish_lists_in(Clearing::Saved& saved) const;
    [[nodiscard]] std::vector<UnfinishedList> unfinished_lists() const;
    void resume_list(const UnfinishedList& list);

    [[nodiscard]] std::uint64_t orders_received() const { return orders_received_; }
    [[nodiscard]] std::uint64_t open_orders() const { return book_.size(); }
    [[nodiscard]] std::uint64_t open_orders(TraderKey trader) const {
        return traders_.count_of(trader) + heirs_.count_of(trader);
    }
    // See RestAnswer.
    [[nodiscard]] virtual std::uint64_t day_orders() const;
    [[nodiscard]] Whole whole(Slot slot) const;
    [[nodiscard]] Saved save(Instant now) const;
    // For those of `saved` that have one, in the same order.
    [[nodiscard]] std::vector<Handled> save_handlings(const Saved& saved) const;
    [[nodiscard]] std::vector<Duration> save_ages(Instant now) const;
    // False if an order's login, account or handling doesn't exist.
    [[nodiscard]] bool restore(Instant now, const Saved& saved, std::span<const Handled> handlings,
                               std::span<const Duration> ages);

    [[nodiscard]] std::vector<FormerSerials::Saved> save_former() const {
        return former_.save(book_);
    }
    [[nodiscard]] bool restore_former(std::span<const FormerSerials::Saved> saved);

    [[nodiscard]] std::vector<OrderTraders::Saved> save_traders() const {
        return traders_.save(book_);
    }
    [[nodiscard]] bool restore_traders(std::span<const OrderTraders::Saved> saved);

    [[nodiscard]] std::vector<KnownPositions::Saved> save_positions(Instant now) const {
        return positions_.save(now);
    }
    void restore_positions(Instant now, std::span<const KnownPositions::Saved> saved,
                           bool outlast_silence) {
        positions_.restore(now, saved, outlast_silence);
    }
    void inherit_positions(Instant now, std::span<const KnownPositions::Saved> saved,
                           Duration rest) {
        positions_.inherit(now, saved, rest);
    }
    [[nodiscard]] std::vector<KnownPositions::Saved> believed_positions(Instant now) const {
        return positions_.believed(now);
    }

    // If not, the login takes no more orders, and its ledger will ask again.
    virtual bool may_close(const Login& /*login*/) { return true; }
    // What may still trade, though it is no longer in the book.
    [[nodiscard]] virtual std::uint64_t loose_ends() const = 0;
    [[nodiscard]] virtual std::uint64_t cancels_waiting() const { return 0; }

protected:
    // What a real venue has yet to settle about an order.
    struct Pending {
        bool is_unanswered = false;        // It may have traded on arrival.
        bool outlasts_its_cancel = false;  // If it has one: that was refused, or has yet to leave.
        std::optional<std::pair<OrderRequest, Handling>> amend;
    };

    [[nodiscard]] virtual bool can_take(const Login& login, const OrderRequest& request,
                                        const Handling& handling) const = 0;
    // For an instruction. See protocol/instructions.h.
    [[nodiscard]] virtual bool passes(int /*tag*/) const { return false; }
    // If so, it is taken whatever has changed since.
    [[nodiscard]] virtual bool may_have_started(const Login& /*login*/,
                                                const OrderRequest& /*request*/) const {
        return false;
    }
    // The order is in the book. A spread starts with its last leg.
    virtual void start(Instant now, Slot slot, const OrderRequest& request,
                       const Handling& handling) = 0;
    // It must be answered, now or later. One that doesn't fit must be rejected.
    virtual void amend(Instant now, Slot slot, const OrderRequest& request,
                       const Handling& handling, bool fits) = 0;
    // Ahead of cancel(), if the request has labels for the venue. They are packed.
    virtual void label_cancel(Slot /*slot*/, std::string_view /*labels*/) {}
    // With all other legs, if it is one. Those may then be named too, although they have ended.
    virtual void cancel(Instant now, Slot slot) = 0;
    virtual void cancel_for(Instant now, Slot slot, Login& asker, const Token& token) = 0;
    // The slots' orders have been told to cancel. `token` must be answered once they have ended.
    virtual void answer_mass_cancel(Login& asker, const Token& token, std::span<const Slot> slots) {
        report(asker,
               {token, {}, static_cast<std::int32_t>(slots.size()), ReportKind::mass_cancelled});
    }
    virtual void close_for_the_day(Instant now, Slot slot) { cancel(now, slot); }
    virtual Pending pending_for(Slot /*slot*/) { return {}; }
    virtual void on_restored(Slot /*slot*/) {}

    static void report(Login& login, const Report& report) {
        if (login.session) login.session->reports.push(report);
    }
    // Ahead of that report.
    static void remark(Login& login, const Token& token, ReportKind about, std::string_view fields);
    // If so, the request's client is told which tag is at fault.
    bool refuses_a_tag(Login& login, const OrderRequest& request);
    void answer(Instant now, Login& login, const OrderRequest& request, EventKind kind);
    void note_cause(Slot slot, CancelCause cause, const Login* asker = nullptr);
    // If these packed labels name one, it has the order from now on.
    void note_trader(Slot slot, std::string_view labels);
    // The same for an unanswered amend, until the next call. A kill of either reaches the order.
    void note_heir(Slot slot, std::string_view labels);
    [[nodiscard]] TraderKey trader_of(Slot slot) const { return traders_.of(slot); }
    [[nodiscard]] bool counts_executions() const { return !clearing_.counted_traders().empty(); }
    void count_execution(const Login& login, TraderKey trader) {
        clearing_.on_execution(trader, login.session ? login.id : Incarnation{});
    }
    // Gives the order the serial of its latest amend as its alias.
    void name_also(Slot slot, std::uint64_t serial);
    // The amend's serial must be the alias.
    void apply_amend(Slot slot, const OrderRequest& request, const Handling& handling);
    // The order may now be ahead of reduce-only ones.
    void look_again_at(Slot slot) {
        positions_.make_due({book_[slot].account, book_[slot].instrument});
    }
    // For an order that is about to trade. If it is reduce-only, and has more open than the
    // position can take, it is given its cause and must end instead.
    bool has_outlived_its_position(Instant now, Slot slot);
    // Tells the gateway, or the ledger, that the open quantity will not trade.
    void release(Instant now, const OpenOrder& order, EventKind kind);
    void remove(Slot slot);
    [[nodiscard]] Handling handling_of(Slot slot) const {
        return book_[slot].is_handled != 0 ? handlings_.at(slot).handling : Handling{};
    }
    [[nodiscard]] bool is_leg(const OpenOrder& order) const;
    // All that are in the book of the spread whose leg it is, in their order. Or only itself.
    [[nodiscard]] ByLeg<Slot> legs_with(Slot slot) const;
    virtual void end_legs(Instant now, const ByLeg<Slot>& legs, EventKind kind);
    [[nodiscard]] DropEvent drop_event(const OpenOrder& order, DropKind kind) const;

    Topology topology_;
    Logins& logins_;
    Clearing& clearing_;
    Book book_;
    Handlings handlings_;
    Duration remember_for_;
    std::string_view labels_;  // Of the order or amend, during start() and amend(). Packed.

private:
    // The orders that a login had in one shard when that closed it.
    struct Listing {
        std::uint32_t login = 0;
        std::uint32_t shard = 0;
        std::vector<Slot> slots;
        std::size_t listed = 0;
    };

    void on_order(Instant now, Login& login, const OrderRequest& request, const Handling& handling);
    void on_amend(Instant now, Login& login, const OrderRequest& request, const Handling& handling);
    [[nodiscard]] Slot slot_to_cancel(const Login& owner, const OrderRequest& cancel) const;
    void on_mass_cancel(Instant now, Login& asker, const OrderRequest& request);
    void on_foreign_cancel(Instant now, Login& asker, const OrderRequest& request);
    [[nodiscard]] bool is_acceptable(Instant now, const Login& login, const OrderRequest& request,
                                     const Handling& handling) const;
    Slot add(Instant arrived, const OpenOrder& order);
    void cancel_because(Instant now, Slot slot, CancelCause cause, const Login* asker = nullptr);
    // Oldest first. The visitor must leave the orders open.
    template <class Visitor>
    void for_each_order(const Login& login, Visitor&& visit) const {
        if (!login.slots) return;
        login.slots->for_each([&](std::uint64_t serial, Slot slot) {
            if (book_[slot].serial == serial) visit(slot);
        });
    }
    [[nodiscard]] std::vector<Slot> slots_of(const Login& login) const;
    // Newest first.
    [[nodiscard]] std::vector<Slot> slots_beyond(AccountId account, Instant arrived_max,
                                                 std::span<const Closable> limits,
                                                 bool only_reduce_only) const;
    // These two are in orders_reduce_only.cpp.
    std::vector<Slot> slots_that_would_open(Instant now, const KnownPositions::Key& key,
                                            bool has_newcomer);
    bool ends_unstarted(Instant now, Slot slot);
    // These are in orders_spreads.cpp.
    [[nodiscard]] ByLeg<Slot> legs_of(const Login& login, std::uint64_t serial,
                                      const Handling& leg) const;
    void note_leg(Slot slot);
    Listing take_listing(const Login& login, std::uint32_t shard);
    template <class Visit>
    void visit_part(const Listing& listing, std::size_t end, Visit&& visit) const;
    template <class Push>
    void list_part(const Listing& listing, std::size_t end, Push&& push) const;

    Duration lease_term_;
    Instant restored_at_;
    ExchangeObserver& observer_;
    KnownPositions positions_{clearing_};
    FormerSerials former_;
    OrderTraders traders_;
    OrderTraders heirs_;
    std::set<Slot> first_legs_;  // Of the spreads that lack their last.
    bool sums_alike_ = false;
    bool sums_have_marks_ = true;
    std::vector<Listing> listings_;
    std::vector<Listing> unasked_;  // Of closed logins, for shards that have yet to ask.
    std::uint64_t orders_received_ = 0;
};

}  // namespace headroom::venue
