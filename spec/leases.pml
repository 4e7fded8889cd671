/*
 * Leases, budgets and the two-step lower limit: one account, one shard, two gateways.
 *
 * Checked: no approval takes the account's exposure above the limit of its latest completed run,
 * while messages are delayed or lost, clocks drift, and the ledger's leader is replaced by one that
 * knows only what was saved.
 *
 * Each link keeps order and carries running totals. It has one round trip under way at a time, so
 * the confirmation of an earlier freeze can't be mistaken for this one's; the simulator covers that.
 *
 * Timers count down in true time, so a drifting clock appears as a timer that is longer or shorter
 * than its owner believes. Only the worst drift is modelled: nothing forces a gateway to use its
 * lease, or the ledger to act on an expiry.
 */
#define GATEWAYS 2
#define OPENING_LIMIT 2
#define GRANTS_MAX 2 /* Units ever granted to one gateway. */
#define TERM 1
#define DRIFT 1
#ifdef NO_LEASE_MARGIN
#define MARGIN 0
#else
#define MARGIN 1
#endif
/* The margin is as large as the drift, and the two cancel. */
#define GATEWAY_LEASE (TERM + DRIFT - MARGIN)
#define LEDGER_LEASE (TERM + MARGIN - DRIFT)

typedef Gateway {
    byte granted, returned;
    byte lease;
    bool frozen
}
typedef Request { bool sent, frozen; byte lease, returned }
typedef Update { bool sent, frozen; byte lease, granted }
typedef Holder {
    byte granted, granted_saved, returned;
    byte lease;
    byte unfrozen /* How long it may still spend without having heard of the freeze. */
}

Gateway gateway[GATEWAYS];
Request request[GATEWAYS];
Update update[GATEWAYS];
Holder holder[GATEWAYS];

byte limit = OPENING_LIMIT; /* Of the latest completed run. */
bool pending;               /* A run has found limit - 1, and is not complete. */
bool frozen;
bool failed_over;

#define held (holder[0].granted - holder[0].returned + holder[1].granted - holder[1].returned)
#define budget(g) (gateway[g].granted - gateway[g].returned)
#define count_down(timer) timer = (timer > 0 -> timer - 1 : 0)

#ifdef ONE_CONFIRMATION
#define all_frozen (holder[0].unfrozen == 0 || holder[1].unfrozen == 0)
#else
#define all_frozen (holder[0].unfrozen == 0 && holder[1].unfrozen == 0)
#endif

inline drop_request(g) {
    request[g].sent = false; request[g].lease = 0; request[g].returned = 0; request[g].frozen = false
}
inline drop_update(g) {
    update[g].sent = false; update[g].lease = 0; update[g].granted = 0; update[g].frozen = false
}

active [GATEWAYS] proctype Gateways() {
#define me gateway[_pid]
    do
    :: d_step { /* Approve an order. At worst, every budget is then wholly spent. */
        me.lease > 0 && !me.frozen && budget(_pid) > 0;
        assert(budget(0) + budget(1) <= limit)
#ifdef WITNESS_TRADES_UNDER_LOWER_LIMIT
        ; assert(!(limit < OPENING_LIMIT && failed_over))
#endif
    }
    :: d_step { budget(_pid) > 0; me.returned++ } /* Meet a recall. */
    :: d_step { /* Ask for a renewal. The lease counts from now. */
        !request[_pid].sent && !update[_pid].sent;
        request[_pid].sent = true;
        request[_pid].lease = GATEWAY_LEASE;
        request[_pid].returned = me.returned;
        request[_pid].frozen = me.frozen
    }
    :: d_step {
        update[_pid].sent;
        me.granted = (update[_pid].granted > me.granted -> update[_pid].granted : me.granted);
        me.frozen = update[_pid].frozen;
#ifdef LEASE_FROM_REPLY
        me.lease = GATEWAY_LEASE;
#else
        me.lease = update[_pid].lease;
#endif
        drop_update(_pid)
    }
    :: d_step { request[_pid].sent; drop_request(_pid) }
    :: d_step { update[_pid].sent; drop_update(_pid) }
    od
}

inline renew(g) {
    holder[g].returned = request[g].returned;
    holder[g].lease = LEDGER_LEASE;
    if
    :: request[g].frozen -> holder[g].unfrozen = false
    :: else
    fi;
    update[g].sent = true;
    update[g].lease = request[g].lease;
#ifdef GRANT_BEFORE_SAVE
    update[g].granted = holder[g].granted;
#else
    update[g].granted = holder[g].granted_saved;
#endif
#ifndef RENEWAL_OVERTAKES_FREEZE
    update[g].frozen = frozen;
#endif
    drop_request(g)
}

inline serve(g) {
    if
    :: d_step { request[g].sent; renew(g) }
    :: d_step { !pending && held < limit && holder[g].granted < GRANTS_MAX; holder[g].granted++ }
    :: d_step {
        holder[g].granted_saved != holder[g].granted;
        holder[g].granted_saved = holder[g].granted
    }
    fi
}

inline take_over(g) {
    holder[g].granted = holder[g].granted_saved;
    holder[g].unfrozen = false;
    /* It counts a lease from some moment after the last renewal: at worst, from that very one. */
#ifdef NEW_LEADER_FORGETS_LEASES
    holder[g].lease = 0
#endif
}

inline freeze() {
    frozen = true;
    holder[0].unfrozen = holder[0].lease;
    holder[1].unfrozen = holder[1].lease
}

inline thaw() { frozen = false; holder[0].unfrozen = false; holder[1].unfrozen = false }

active proctype Ledger() {
    do
    :: serve(0)
    :: serve(1)
    :: d_step { !pending && limit > 0; pending = true } /* Step one: granting stops. */
    :: d_step { pending && held >= limit && !frozen; freeze() }
    :: d_step { /* Step two: what is held fits, or nobody can spend it. */
        pending && (held < limit || (frozen && all_frozen));
        limit--;
        pending = false
    }
    :: d_step { frozen && !pending && held <= limit; thaw() }
    :: d_step { /* The new leader can't know who confirmed, so it freezes afresh. */
        !failed_over;
        failed_over = true;
        pending = false;
        take_over(0);
        take_over(1);
        if
        :: frozen -> freeze()
        :: else
        fi
    }
    od
}

inline pass_time(g) {
    count_down(gateway[g].lease);
    count_down(request[g].lease);
    count_down(update[g].lease);
    count_down(holder[g].lease);
    count_down(holder[g].unfrozen)
}

active proctype Time() {
    do
    :: d_step { pass_time(0); pass_time(1) }
    od
}
