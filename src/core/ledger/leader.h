// One term of office of a shard's leader. It hands messages to its parts and runs them in order.
#pragma once

#include "ledger/commands.h"
#include "ledger/drop_copies.h"
#include "ledger/edition_teller.h"
#include "ledger/failover/detour.h"
#include "ledger/intake.h"
#include "ledger/leases/absences.h"
#include "ledger/leases/roll_call.h"
#include "ledger/left_out.h"
#include "ledger/leftovers.h"
#include "ledger/limits/runs.h"
#include "ledger/moves/giver.h"
#include "ledger/moves/receiver.h"
#include "ledger/revisions.h"
#include "ledger/rhythm.h"
#include "ledger/traders.h"
#include "ledger/unsettled_alert.h"
#include "ledger/views.h"
#include "prices/client.h"
#include "protocol/past.h"

namespace headroom::ledger {

class Leader {
public:
    Leader(Office office, Understudy&& understudy, const Silences& silences,
           const Policies& policies, prices::Client& prices, Lender* lender, std::uint32_t node,
           Instant now);

    // False if the frame is not for this shard alone.
    bool on_message(Instant now, NodeId from, Frame frame);
    void on_prices(std::span<const InstrumentId> changed) { budgets_.on_prices(changed); }
    void share_node(std::uint32_t leaders) { rhythm_.share_with(leaders); }
    Instant on_tick(Instant now);
    // A move gives the accounts new places, so it ends the term. If one is due, this takes the
    // office away, and gives it with the last step that is to be committed there.
    using LastStep = std::variant<records::AccountsReleased, records::AccountsAdopted>;
    std::optional<std::pair<Office, LastStep>> leave_for_move(Instant now);
    // It can still save, so no standby will unseat it, but another node would serve better.
    [[nodiscard]] bool is_cut_off(Instant now) const {
        return roll_call_.has_lost_most(now) || drop_copies_.is_stranded(now);
    }
    // Gateways have prices that it lacks.
    [[nodiscard]] bool is_deaf() const { return budgets_.is_deaf(); }
    void expect_gateways(Instant by) { roll_call_.expect_gateways(by); }
    [[nodiscard]] bool is_at_ease(Instant now) const {
        return !budgets_.is_stormy(now) && roll_call_.all_are_renewing(now);
    }

private:
    template <class Message>
    using Handler = void (Leader::*)(Instant now, NodeId from, const Message& message);
    template <class Message>
    bool take(Instant now, NodeId from, Frame frame, Handler<Message> handler);

    void do_round(Instant now, bool has_unread);
    void prepare_entry(Instant now);
    void follow_entry(Instant now);

    void on_report(Instant now, NodeId from, const BudgetReport& report);
    void on_absence(Instant now, NodeId from, const AbsenceReport& report);
    void on_drop_batch(Instant now, NodeId from, const DropBatch& batch);
    void on_detoured_batch(Instant now, NodeId from, const DetouredBatch& detoured);
    void on_detour_taken(Instant now, NodeId from, const DetourTaken& taken);
    void on_orders(Instant now, NodeId from, const OrdersAnswer& answer);
    void on_probe(Instant now, NodeId from, const LeaderProbe& probe);
    void on_command(Instant now, NodeId from, const CommandRequest& request);
    void on_shard_query(Instant now, NodeId from, const ShardQuery& query);
    void answer(Instant now, NodeId to, const ShardQuery& query, ShardView sums);
    void on_account_query(Instant now, NodeId from, const AccountQuery& query);
    void on_terms_query(Instant now, NodeId from, const TermsQuery& query);
    void on_room_query(Instant now, NodeId from, const RoomQuery& query);
    void on_past_query(Instant now, NodeId from, const PastQuery& query);
    void on_move_request(Instant now, NodeId from, const MoveRequest& request);
    void on_move_progress(Instant now, NodeId from, const MoveProgress& progress);
    void on_delivery(Instant now, NodeId from, const Delivery& delivery);

    Office office_;
    prices::Client& prices_;
    Sessions sessions_;
    RollCall roll_call_;
    Recovery recovery_;
    Budgets budgets_;
    Absences absences_{office_, sessions_, budgets_};
    Intake intake_;
    Runs runs_;
    TermsWatch terms_{office_, sessions_, budgets_};
    DropCopies drop_copies_;
    Giver giver_{office_, sessions_};
    Receiver receiver_{office_, sessions_, drop_copies_};
    LeftOutSearch left_out_;
    CountTeller counts_{office_};
    Commands commands_;
    Revisions revisions_;
    EditionTeller editions_{office_};
    UnsettledAlert unsettled_{office_};
    Views views_;
    std::deque<Views::Pass> passes_;
    std::optional<std::uint32_t> unannounced_node_;
    Instant elected_at_;
    Leftovers leftovers_{office_};
    Instant work_due_;
    Rhythm rhythm_;
    bool has_command_ = false;  // Since the last round.
    BudgetReport report_;       // Kept for its memory.
};

}  // namespace headroom::ledger
