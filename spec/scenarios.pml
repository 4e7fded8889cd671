/*
 * Counting by scenario: one account, two scenarios (DOWN and UP), one shard, two gateways.
 *
 * Checked: after any approval, in each scenario in which the order loses, all open orders and all
 * fills, booked or not, fit the room of the run. That holds while fills are netted at the ledger,
 * gateways borrow, are stocked, convert their money and give back, and loans are lost or late.
 *
 * The account starts long, so it has slack if prices go UP. A buy loses one unit if they go DOWN, a
 * sale one if they go UP, and each gains one the other way once it fills. Leases, lost messages and
 * failover are in leases.pml and ceiling.pml. Here each link has one message under way at a time,
 * for any time. Gateway 0 borrows, and gateway 1 is stocked.
 */
#define GATEWAYS 2
#define DOWN 0
#define UP 1
#define LIMIT 1
#define SLACK 2
#define FILLS_MAX 1
#define ORDERS_MAX 2 /* Open on one side of one gateway. */

typedef Gateway {
    byte open[2];
    short budget; /* Granted, less returned. */
    short returned; /* Since the last report. */
    byte filled;
    byte held[2];
    byte stock; /* For UP. */
    bool answers, settles /* A stock or a loan has come since its last report. */
}
typedef Stake { short budget, debt; byte filled, booked, held[2], stock; bool awaits }
typedef Update { bool sent, stocks; byte granted, stock }
typedef Report { bool sent, answers, settles; short returned, used; byte filled, held[2] }

Gateway gateway[GATEWAYS];
Stake stake[GATEWAYS];
Update update[GATEWAYS];
Report report[GATEWAYS];

short traded;  /* Net lots bought since the run, */
short booked;  /* and as far as the ledger knows. */
short dropped[GATEWAYS]; /* A fill on its way in the drop copy: 1 for a buy, -1 for a sale. */
byte fills;
byte lent[2];  /* The ledger counts it, */
byte reply[2]; /* and gateway 0 may still spend it. */

#define me gateway[_pid]
#define max(a, b) ((a) > (b) -> (a) : (b))
#define room(s, net) (s == DOWN -> LIMIT - (net) : LIMIT + SLACK + (net))
#define over(g, s) (gateway[g].open[s] - gateway[g].held[s])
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
#define fits_in(s, more) (claimed + stake[0].held[s] + stake[1].held[s] + lent[s] + more <= room(s, booked))
#define fits(more) (fits_in(DOWN, more) && fits_in(UP, more))

inline trade(s, lots) {
    if
    :: d_step { /* Approve. */
        me.open[s] < ORDERS_MAX && (over(_pid, s) + 1 <= me.budget || (_pid == 0 && reply[s] > 0));
        if
        :: over(_pid, s) + 1 > me.budget -> me.held[s]++; reply[s] = 0; me.settles = true
        :: else
        fi;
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
    :: d_step { me.held[s] > max(me.open[s], s * me.stock); me.held[s] = max(me.open[s], s * me.stock) }
    :: d_step { /* The order has had its answer. */
        _pid == 0 && reply[s] > 0; me.settles = true;
#ifndef LATE_LOAN_IS_SPENT
        reply[s] = 0
#endif
    }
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
    :: d_step { /* Money that open orders use is held by scenario instead. */
        _pid == 0 && used(_pid) > 0 && me.returned == 0;
        me.budget--; me.returned++; me.held[DOWN]++; me.held[UP]++
    }
    :: d_step {
        update[_pid].sent;
        me.budget = me.budget + update[_pid].granted;
        if
        :: update[_pid].stocks ->
            me.stock = update[_pid].stock; me.held[UP] = max(me.held[UP], me.stock); me.answers = true
        :: else
        fi;
        update[_pid].sent = false; update[_pid].stocks = false;
        update[_pid].granted = 0; update[_pid].stock = 0
    }
    :: d_step {
        !report[_pid].sent;
        report[_pid].sent = true;
        report[_pid].answers = me.answers; me.answers = false;
        report[_pid].settles = me.settles; me.settles = false;
        report[_pid].held[DOWN] = me.held[DOWN]; report[_pid].held[UP] = me.held[UP];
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
        stake[g].awaits = stake[g].awaits && !report[g].answers;
        stake[g].stock = stake[g].awaits * stake[g].stock;
        stake[g].held[DOWN] = report[g].held[DOWN];
#ifdef FORGETS_STOCK_ON_ITS_WAY
        stake[g].held[UP] = report[g].held[UP];
#else
        stake[g].held[UP] = max(report[g].held[UP], stake[g].stock);
#endif
        if
#ifdef ANY_REPORT_SETTLES_A_LOAN
        :: g == 0 ->
#else
        :: report[g].settles ->
#endif
            lent[DOWN] = 0; lent[UP] = 0
        :: else
        fi;
        report[g].sent = false; report[g].answers = false; report[g].settles = false;
        report[g].held[DOWN] = 0; report[g].held[UP] = 0;
        report[g].returned = 0; report[g].used = 0; report[g].filled = 0
    }
    :: d_step { dropped[g] != 0; booked = booked + dropped[g]; dropped[g] = 0; stake[g].booked++ }
    :: d_step { /* Grant. A debt is paid first, and counts among the claims already. */
        !update[g].sent && fits((stake[g].debt > 0 -> 0 : 1));
        stake[g].debt = max(0, stake[g].debt - 1); stake[g].budget++;
        update[g].sent = true; update[g].granted = 1
    }
    fi
}

inline lend(s) {
    d_step { lent[DOWN] + lent[UP] == 0 && fits_in(s, 1); lent[s] = 1; reply[s] = 1 }
}

inline restock(amount) {
    d_step {
        !update[1].sent && !stake[1].awaits && fits_in(UP, max(0, amount - stake[1].held[UP]));
        stake[1].awaits = true; stake[1].stock = amount; stake[1].held[UP] = max(stake[1].held[UP], amount);
        update[1].sent = true; update[1].stocks = true; update[1].stock = amount
    }
}

active proctype Ledger() {
    do
    :: serve(0)
    :: serve(1)
    :: lend(DOWN)
    :: lend(UP)
    :: restock(0)
    :: restock(1)
    od
}
