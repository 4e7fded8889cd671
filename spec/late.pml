/*
 * A word that settles past a late gateway: two gateways report, and one account is watched.
 *
 * Checked: for each gateway, every tick up to the furthest place that any word has settled is
 * either reported, or charged in the account's latest review. Later ticks are for the guards.
 *
 * A gateway is late once it lacks a tick that is `price_grace` old. The word then stops waiting for
 * it, and it is a blind spot, which is charged for the ticks from its last report to the present.
 */
#define TICKS 4

byte tick, aged, marked[2];
bool is_spot[2];
byte settled;
byte watched;    /* The settled place at the last review. */
byte charged[2]; /* By that review: all of a gateway's ticks up to here are reported or charged. */
byte word;       /* The furthest that has gone out. */

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define is_late(g) (marked[g] < aged)
#define awaited(g) (is_late(g) -> tick : marked[g])
#ifdef A_SPOT_ENDS_BEFORE_IT_CATCHES_UP
#define stays_spot(g) is_late(g)
#else
#define stays_spot(g) (is_late(g) || (is_spot[g] && marked[g] < settled))
#endif
#ifdef A_SPOT_IS_CHARGED_ONLY_FOR_THE_GRACE
#define charged_from(g) max(marked[g], aged)
#else
#define charged_from(g) marked[g]
#endif
#define allowed_for(g) (is_spot[g] && charged_from(g) <= marked[g] -> tick : marked[g])

active proctype world() {
    do
    :: d_step { tick < TICKS -> tick++ }
    :: d_step { aged < tick -> aged++ }
    :: d_step { marked[0] < tick -> marked[0]++ }
    :: d_step { marked[1] < tick -> marked[1]++ }
    :: d_step {
           is_spot[0] = stays_spot(0);
           is_spot[1] = stays_spot(1);
#ifdef THE_SETTLED_PLACE_GOES_BACK
           settled = min(awaited(0), awaited(1))
#else
           settled = max(settled, min(awaited(0), awaited(1)))
#endif
       }
    :: d_step { watched = settled; charged[0] = allowed_for(0); charged[1] = allowed_for(1) }
#ifdef SETTLES_BEYOND_THE_REVIEW
    :: d_step { word = max(word, settled) }
#else
    :: d_step { word = max(word, watched) }
#endif
    :: assert(charged[0] >= word && charged[1] >= word)
#ifdef WITNESS_THE_WORD_PASSES_A_LATE_GATEWAY
    :: assert(marked[0] >= word)
#endif
    od
}
