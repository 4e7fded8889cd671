/*
 * Lending by scenario with no sync: one scenario, two gateways, and one change of leader.
 *
 * Checked: what the gateways hold never exceeds the limit, though the journal knows only their money
 * and a ceiling. The first leader's lender goes on lending to gateways that have not left it.
 */
#define LIMIT 3

byte money[2] = 1;
byte held[2];
bool has_left[2]; /* It has reported to the successor. */
bool loan[2];     /* On its way. */

/* The first leader's memory, and its journal. */
byte known_money[2] = 1;
byte known_held[2];
byte ceiling, drawer;
byte saved_money[2] = 1;
byte saved_ceiling;

bool has_successor;
byte unheard;
byte counted[2];

#define min(a, b) ((a) < (b) -> (a) : (b))
#define less(a, b) ((a) > (b) -> (a) - (b) : 0)
#define pool (known_held[0] + known_held[1])
#define spare less(min(LIMIT - known_money[0] - known_money[1], ceiling), pool)
#define g _pid

active [2] proctype Gateway() {
    do
    :: d_step { money[g] > 0; money[g]--; held[g]++ }
    :: d_step { held[g] > 0; held[g]-- }
    :: d_step { !has_left[g] && !loan[g] && drawer > 0; drawer--; known_held[g]++; loan[g] = true }
    :: d_step { loan[g]; loan[g] = false }
    :: d_step {
#ifdef LOAN_OUTLIVES_SESSION
        loan[g];
#else
        loan[g] && !has_left[g];
#endif
        loan[g] = false; held[g]++
    }
    :: d_step { /* A report to the first leader. */
        !has_left[g];
        known_money[g] = money[g]; known_held[g] = held[g] + loan[g];
#ifndef CEILING_LACKS_CONVERTED
        ceiling = (pool > ceiling -> pool : ceiling);
#endif
        drawer = min(drawer, spare)
    }
    :: d_step { /* The first to the successor. */
        has_successor && !has_left[g];
        has_left[g] = true; counted[g] = money[g] + held[g];
#ifdef CREDITS_CONVERTED
        unheard = less(unheard, held[g]);
#else
        unheard = less(unheard, less(held[g], saved_money[g] - money[g]));
#endif
        unheard = (has_left[0] && has_left[1] -> 0 : unheard)
    }
    :: d_step { has_left[g]; counted[g] = money[g] + held[g] }
    :: d_step {
        has_left[g] && counted[0] + counted[1] + unheard < LIMIT;
        counted[g]++; held[g]++;
#ifdef WITNESS_LENDS_BESIDE_THE_UNHEARD
        assert(unheard == 0)
#endif
    }
    :: assert(money[0] + money[1] + held[0] + held[1] <= LIMIT)
    od
}

active proctype Leader() {
    do
    :: d_step { ceiling < LIMIT; ceiling++ }
    :: d_step { ceiling > pool; ceiling--; drawer = min(drawer, spare) }
    :: d_step {
        !has_successor;
        saved_ceiling = ceiling; saved_money[0] = known_money[0]; saved_money[1] = known_money[1]
    }
    :: d_step {
#ifndef LENDS_UNDER_UNSAVED_CEILING
        saved_ceiling == ceiling;
#endif
        drawer = spare
    }
    :: d_step {
        !has_successor; has_successor = true;
#ifndef FORGETS_CEILING
        unheard = saved_ceiling;
#endif
        counted[0] = saved_money[0]; counted[1] = saved_money[1]
    }
    od
}
