// The open orders of a FIX session's earlier incarnations. No report comes for them any more, so
// each is followed in the cluster's records until it ends.
#pragma once

#include "fix/lifecycle.h"
#include "frontend/switchboard.h"

namespace headroom::fix {

class Orphans {
public:
    Orphans(frontend::Switchboard& switchboard, frontend::Permit& permit, Store& store,
            Lifecycle& lifecycle)
        : switchboard_(switchboard), permit_(permit), store_(store), lifecycle_(lifecycle) {
        adopt_all();
    }

    // Takes every ticket of the store that isn't closed.
    void adopt_all();
    // Reason::none if the request is on its way.
    Reason cancel(const Ticket& ticket, const Labels& labels);
    void on_tick();
    [[nodiscard]] std::vector<std::uint64_t> tickets() const;

private:
    struct Orphan {
        std::uint64_t ticket = 0;
        bool cancel_repeated = false;
    };

    void follow(Orphan& orphan, Ticket& ticket);

    frontend::Switchboard& switchboard_;
    frontend::Permit& permit_;
    Store& store_;
    Lifecycle& lifecycle_;
    std::deque<Orphan> orphans_;
};

}  // namespace headroom::fix
