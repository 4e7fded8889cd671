// The orders of a FIX session's earlier incarnations. No report comes for them any more, so each is
// followed in the cluster's records until it ends, and for a while after, in case of a late fill.
// One that has traded is followed for as long as it is remembered, in case of a bust.
//
// A round of them all can take minutes, so those that the records have news of are asked about at
// once as well.
#pragma once

#include "fix/lifecycle.h"
#include "frontend/switchboard.h"

namespace headroom::fix {

class Orphans {
public:
    static constexpr Duration late_fills_within = std::chrono::hours(1);

    Orphans(frontend::Switchboard& switchboard, frontend::Permit& permit, Store& store,
            Lifecycle& lifecycle)
        : switchboard_(switchboard), permit_(permit), store_(store), lifecycle_(lifecycle) {
        adopt_all();
    }

    void set_questions_max(std::size_t count) { open_.legs_max = count; }
    // Takes every ticket of the store that may yet change.
    void adopt_all();
    void adopt(const StoredTicket& ticket);
    // Reason::none if the request is on its way.
    Reason cancel(const Ticket& ticket, const Labels& labels);
    void on_tick();

private:
    struct Orphan {
        std::uint64_t ticket = 0;
        bool cancel_repeated = false;
        bool was_settled = false;
        std::size_t questions = 1;        // In its last turn.
        bool has_had_early_turn = false;  // As its last.
        int turns_left = 0;               // Among the changed ones.
    };
    // One orphan's turn, which lasts until the records have replied for each leg that may have
    // traded.
    struct Turn {
        Orphan orphan;
        int ticks = 0;
        std::vector<lookup::Reply> replies;
        bool is_early = false;  // It asks only for the trades so far.
    };
    // A few at a time are asked about, so that no number of them floods the look-up.
    struct Round {
        std::size_t legs_max = 0;
        std::size_t orphans_max = SIZE_MAX;
        std::deque<Orphan> waiting;
        std::vector<Turn> turns;
    };

    // The tickets of one incarnation.
    struct Life {
        SerialMap places{16};
        std::vector<std::uint64_t> tickets;
        std::uint64_t changes_from = 0;
        bool is_reclaimed = false;
    };

    void note_tokens(const StoredTicket& ticket);
    void ask_for_changes();
    void adopt_some_ended();
    Round* round_for(const StoredTicket& ticket);
    void advance(Round& round);
    [[nodiscard]] bool needs_early_turn(const Orphan& orphan, const Ticket& ticket) const;
    void tell_so_far(Ticket& ticket, std::span<const lookup::Reply> replies);
    lookup::Reply ask_about(const Ticket& ticket, std::size_t place, bool with_amends,
                            bool is_early);
    bool follow(Turn& turn, Ticket& ticket);
    void queue(const Orphan& orphan, const Ticket& ticket);

    frontend::Switchboard& switchboard_;
    frontend::Permit& permit_;
    Store& store_;
    Lifecycle& lifecycle_;
    Round open_;
    Round unfilled_{.legs_max = 32, .orphans_max = 100'000};
    Round filled_{.legs_max = 32, .orphans_max = 1 << 19};  // As many as a living gateway follows.
    Round changed_{.legs_max = 256, .orphans_max = 1 << 16};  // They stay in their own rounds too.
    std::map<Incarnation, Life> lives_;
    Incarnation asked_last_{};
    std::int64_t adopted_ns_ = 0;  // By the store's clock.
    // The annals are gone through a page a tick, newest first.
    std::uint64_t last_orphan_ = 0;
    std::uint64_t unread_before_ = 0;
};

}  // namespace headroom::fix
