/*
 * Counting by scenario: one account, two scenarios (DOWN and UP), one shard, two gateways.
 *
 * Checked: after any approval, in each scenario in which the order loses, all open orders and all
 * fills, booked or not, fit the room of the run. That holds while fills are netted at the ledger,
 * slack is lent and taken back, and weight moves between the gateways.
 *
 * The account starts long, so it has slack if prices go UP. A buy loses one unit if they go DOWN, a
 * sale one if they go UP, and each gains one the other way once it fills. Leases, lost messages and
 * failover are in leases.pml. Here each link has one message under way at a time, for any time.
 */
#define GATEWAYS 2
#define DOWN 0
#define UP 1
#define LIMIT 1
#define SLACK 2
#define FILLS_MAX 2
#define ORDERS_MAX 2 /* Open on one side of one gateway. */

typedef Gateway {
    byte open[2];
    short budget; /* Granted, less returned. */
    short returned; /* Since the last report. */
    byte filled;
    byte slack[2];
    bool weighs;
    bool applied /* It has applied a loan since its last report. */
}
typedef Stake { short budget, debt; byte filled, booked; bool weighs, owes }
typedef Update { bool sent, weighs, lends; byte granted; byte slack[2] }
typedef Report { bool sent, weighs, confirms; short returned, used; byte filled }

Gateway gateway[GATEWAYS];
Stake stake[GATEWAYS];
Update update[GATEWAYS];
Report report[GATEWAYS];

short traded;  /* Net lots bought since the run, */
short booked;  /* and as far as the ledger knows. */
short dropped[GATEWAYS]; /* A fill on its way in the drop copy: 1 for a buy, -1 for a sale. */
byte fills;
byte lent[2];
byte recent[2]; /* The most that a gateway may still hold. */

#define me gateway[_pid]
#define max(a, b) ((a) > (b) -> (a) : (b))
#define room(s, net) (s == DOWN -> LIMIT - (net) : LIMIT + SLACK + (net))
#define over(g, s) (gateway[g].open[s] - gateway[g].weighs * gateway[g].slack[s])
#define used(g) max(0, max(over(g, DOWN), over(g, UP)))

#ifdef FORGETS_FILLS_IN_TRANSIT
#define in_transit(g) 0
#else
#define in_transit(g) max(0, stake[g].filled - stake[g].booked)
#endif
#ifdef FORGETS_DEBTS
#define claim(g) (stake[g].budget + in_transit(g))
#else
#define claim(g) (stake[g].budget + stake[g].debt + in_transit(g))
#endif
#define claimed (claim(0) + claim(1))
#define fits(more) \
    (claimed + more + recent[DOWN] <= room(DOWN, booked) && claimed + more + recent[UP] <= room(UP, booked))

inline trade(s, lots) {
    if
    :: d_step { /* Approve. */
        me.open[s] < ORDERS_MAX && over(_pid, s) + 1 <= me.budget;
        me.open[s]++;
        assert(gateway[0].open[s] + gateway[1].open[s] <= room(s, traded));
#ifdef WITNESS_SELLS_BEYOND_THE_LIMIT
        assert(gateway[0].open[s] + gateway[1].open[s] <= LIMIT);
#endif
#ifdef WITNESS_BUYS_WITH_WHAT_A_SALE_FREED
        assert(s == UP || gateway[0].open[s] + gateway[1].open[s] <= LIMIT);
#endif
    }
    :: d_step { me.open[s] > 0; me.open[s]-- } /* Cancel. */
    :: d_step { /* Fill. Its whole charge leaves the budget, even if that makes a debt. */
        me.open[s] > 0 && fills < FILLS_MAX && dropped[_pid] == 0;
#ifdef FILL_COSTS_ONLY_ITS_USE
        me.returned = me.returned + used(_pid); me.budget = me.budget - used(_pid);
        me.open[s]--;
        me.returned = me.returned - used(_pid); me.budget = me.budget + used(_pid);
#else
        me.open[s]--; me.budget--; me.returned++;
#endif
        me.filled++; fills++;
        traded = traded + lots;
        dropped[_pid] = lots
    }
    fi
}

active [GATEWAYS] proctype Gateways() {
    do
    :: trade(DOWN, 1)
    :: trade(UP, -1)
    :: d_step { me.budget > used(_pid) && me.returned == 0; me.budget--; me.returned++ }
    :: d_step { me.weighs && !update[_pid].sent; me.weighs = false } /* Even if that makes a debt. */
    :: d_step {
        update[_pid].sent;
        me.budget = me.budget + update[_pid].granted;
        me.weighs = me.weighs || update[_pid].weighs;
        if
        :: update[_pid].lends ->
            me.slack[DOWN] = update[_pid].slack[DOWN]; me.slack[UP] = update[_pid].slack[UP];
            me.applied = true
        :: else
        fi;
        update[_pid].sent = false; update[_pid].weighs = false; update[_pid].lends = false;
        update[_pid].granted = 0; update[_pid].slack[DOWN] = 0; update[_pid].slack[UP] = 0
    }
    :: d_step {
        !report[_pid].sent && !update[_pid].sent;
        report[_pid].sent = true; report[_pid].weighs = me.weighs;
        report[_pid].confirms = me.applied; me.applied = false;
        report[_pid].returned = me.returned; me.returned = 0;
        report[_pid].used = used(_pid); report[_pid].filled = me.filled
    }
    od
}

inline serve(g) {
    if
    :: d_step {
        report[g].sent;
        stake[g].budget = stake[g].budget - report[g].returned;
        stake[g].debt = max(0, report[g].used - stake[g].budget);
        stake[g].filled = report[g].filled;
        stake[g].weighs = report[g].weighs || update[g].weighs;
        stake[g].owes = stake[g].owes && !report[g].confirms;
        report[g].sent = false; report[g].weighs = false; report[g].confirms = false;
        report[g].returned = 0; report[g].used = 0; report[g].filled = 0
    }
    :: d_step { dropped[g] != 0; booked = booked + dropped[g]; dropped[g] = 0; stake[g].booked++ }
    :: d_step { /* Grant. A debt is paid first, and counts among the claims already. */
        !update[g].sent && fits((stake[g].debt > 0 -> 0 : 1));
        stake[g].debt = max(0, stake[g].debt - 1); stake[g].budget++;
        update[g].sent = true; update[g].granted = 1
    }
    :: d_step {
#ifdef WEIGHT_GIVEN_TWICE
        !update[g].sent && !report[g].sent && fits(0) && !stake[g].weighs;
#else
        !update[g].sent && !report[g].sent && fits(0) && !stake[0].weighs && !stake[1].weighs;
#endif
        stake[g].weighs = true; update[g].sent = true; update[g].weighs = true
    }
    fi
}

inline send_loan(g) {
    stake[g].owes = true; update[g].sent = true; update[g].lends = true;
    update[g].slack[DOWN] = lent[DOWN]; update[g].slack[UP] = lent[UP]
}

active proctype Ledger() {
    do
    :: serve(0)
    :: serve(1)
    :: d_step {
        !update[0].sent && !update[1].sent && !stake[0].owes && !stake[1].owes;
        lent[DOWN] = max(0, room(DOWN, booked) - max(claimed, room(UP, booked)));
        lent[UP] = max(0, room(UP, booked) - max(claimed, room(DOWN, booked)));
#ifdef OLD_LOAN_ENDS_UNCONFIRMED
        recent[DOWN] = lent[DOWN]; recent[UP] = lent[UP];
#else
        recent[DOWN] = max(recent[DOWN], lent[DOWN]); recent[UP] = max(recent[UP], lent[UP]);
#endif
        send_loan(0); send_loan(1)
    }
    :: d_step { !stake[0].owes && !stake[1].owes; recent[DOWN] = lent[DOWN]; recent[UP] = lent[UP] }
    od
}
