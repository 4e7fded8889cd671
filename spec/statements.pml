/*
 * A gateway that approves on a statement of any age, while the ledger goes on serving another.
 *
 * The account's holdings gain 1 while `held_up` is set. Orders and fills are in a second name, and
 * each loses 1, or 2 while `traded_up` is set: so each has a slope of 1. The far gateway hears
 * statements only when it likes. The near one is heard at once, and spends all that it is given.
 * Ticks in the last `blind_max` are outside the promise, and so outside the model.
 *
 * Checked: whatever the far gateway approves fits the true room, beside all that it can't see.
 */
#define FAR 0
#define NEAR 1
#define LIMIT 5

typedef Statement {
    byte cushion;
    byte slope; /* Of the ceiling: all that is not on the sheet. */
    byte listed /* The fills that are on it. */
};

bool held_up, traded_up;
byte limit = LIMIT;
byte budget[2], orders[2], fills;
Statement newest, in_use;
bool is_forgotten; /* The leader is new, and doesn't know `in_use`. */
bool was_held_up, was_traded_up, was_traded_down = true; /* Since the anchor. */

#define most(a, b) ((a) > (b) -> (a) : (b))
#define charge (1 + traded_up)
#define claim(g) most(budget[g], orders[g] * charge)
#define claims (claim(FAR) + claim(NEAR))
#define room (limit + held_up - fills * charge)

#ifdef FILLS_TAKE_NO_SLOPE
#define unlisted(s) 0
#else
#ifdef FILLS_COUNT_BY_THE_NEWEST_SHEET
#define unlisted(s) (fills - newest.listed)
#else
#define unlisted(s) (fills - s.listed)
#endif
#endif
#define holds(s, more) (claims + more + s.cushion <= room && claims + more + unlisted(s) <= s.slope)

#ifdef NEW_LEADER_GRANTS_AT_ONCE
#define old_one_holds(more) (is_forgotten || holds(in_use, more))
#else
#define old_one_holds(more) (!is_forgotten && holds(in_use, more))
#endif
#ifdef GRANTS_BY_THE_NEWEST_STATEMENT
#define may_grant(more) holds(newest, more)
#else
#define may_grant(more) (holds(newest, more) && old_one_holds(more))
#endif
#ifdef PAYS_ANY_DEBT_THAT_FITS_THE_ROOM
#define may_pay (claims <= room)
#else
#define may_pay may_grant(0)
#endif
#ifdef ANCHOR_MOVES_WITHOUT_PROOF
#define may_anchor true
#else
#define may_anchor holds(newest, 0)
#endif
#ifdef RUN_COMPLETES_UNCONFIRMED
#define may_lower (claims < room)
#else
#define may_lower (!is_forgotten && claims + in_use.cushion < room)
#endif

#define swing (was_traded_up && was_traded_down)
#define sheet_loss ((was_held_up && !held_up) + in_use.listed * (was_traded_down && traded_up))
#define left(g) (budget[g] - (orders[g] + 1) * charge)
#define bears_the_move \
    (left(FAR) + in_use.cushion >= sheet_loss + swing * (in_use.slope - budget[FAR]))

active proctype world() {
    do
    :: d_step {
           held_up = !held_up;
#ifndef LOSS_COUNTS_ONLY_FROM_THE_ANCHOR
           was_held_up = was_held_up || held_up
#endif
       }
    :: d_step { traded_up = !traded_up; was_traded_up = true; was_traded_down = true }

    :: d_step {
           left(FAR) >= 0 && bears_the_move -> orders[FAR]++;
           assert((orders[FAR] + orders[NEAR]) * charge <= room);
#ifdef WITNESS_APPROVAL_AFTER_A_SWING
           assert(!(swing && sheet_loss > 0 && orders[NEAR] > 0))
#endif
       }
    :: d_step { left(NEAR) >= 0 -> orders[NEAR]++ }
    :: d_step { orders[FAR] > 0 -> orders[FAR]-- }
    :: d_step { orders[NEAR] > 0 -> orders[NEAR]-- }
    :: d_step {
           orders[NEAR] > 0 -> orders[NEAR]--; fills++;
           budget[NEAR] = most(budget[NEAR] - charge, 0)
       }

    :: d_step { may_grant(1) -> budget[FAR]++ }
    :: d_step { may_grant(1) -> budget[NEAR]++ }
    :: d_step { may_pay -> budget[NEAR] = claim(NEAR) }
    :: d_step { budget[NEAR] > orders[NEAR] * charge -> budget[NEAR]-- }
    :: d_step { limit > LIMIT - 1 && may_lower -> limit-- }
    :: is_forgotten = true

    :: d_step { newest.cushion = (newest.cushion + 1) % 3 }
    :: d_step { newest.slope = (newest.slope + 1) % (LIMIT + 1) }
    :: newest.listed = fills
    /* A word. One that is on its way is one that has not come, or that came and was not used yet. */
    :: d_step {
           may_anchor -> is_forgotten = false;
           in_use.cushion = newest.cushion; in_use.slope = newest.slope;
           in_use.listed = newest.listed;
           was_held_up = held_up; was_traded_up = traded_up; was_traded_down = !traded_up
       }
    od
}
