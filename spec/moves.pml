/*
 * Moving an account between shards: a giver, a receiver, two gateways and an exchange. See
 * journal/moving-accounts.md.
 *
 * Either shard's leader may crash at any step and lose what it has not saved.
 *
 * Checked: approvals never exceed the limit; none rests on a word from after a fall that took all of
 * the room; and once the giver has dropped the account, the receiver has each fill once.
 */
#define LIMIT 2
#define FILLS 2

typedef Giver {
    byte granted[2], allotted, fills;
    byte read;      /* Its place in its drop copy. */
    byte passed_on; /* Fills that came after the release. */
    bool released, has_mark
}
typedef Receiver { byte granted[2], inherited, fills, read, taken; bool adopted }

Giver giver, giver_saved;
Receiver receiver, receiver_saved;
byte till;
bool heard[2];
bool dropped;

byte budget[2], borrowed[2], used[2];
bool knows[2];   /* It has had the giver's notice, so only the receiver's word counts. */
bool trades[2] = true;
bool has_seen_fall[2];
bool has_fallen;

byte to_giver, to_receiver; /* Fills in each drop copy. */
bool has_switched;

#ifdef WORD_BEFORE_NOTICE
#define may_vouch true
#else
#define may_vouch (!giver.released) /* Any later word names the update that has the notice. */
#endif
#define givers_claims (giver.granted[0] + giver.granted[1] + giver.allotted)
#define receivers_claims (receiver.granted[0] + receiver.granted[1] + receiver.inherited)

inline copy_giver(to, from) {
    to.granted[0] = from.granted[0]; to.granted[1] = from.granted[1];
    to.allotted = from.allotted; to.fills = from.fills; to.read = from.read;
    to.passed_on = from.passed_on; to.released = from.released; to.has_mark = from.has_mark
}
inline copy_receiver(to, from) {
    to.granted[0] = from.granted[0]; to.granted[1] = from.granted[1];
    to.inherited = from.inherited; to.fills = from.fills; to.read = from.read;
    to.taken = from.taken; to.adopted = from.adopted
}

active [2] proctype gateway() {
end:
    do
    :: d_step {
        trades[_pid] && used[_pid] < budget[_pid] + borrowed[_pid] ->
        used[_pid]++;
        assert(used[0] + used[1] <= LIMIT);
        assert(!has_seen_fall[_pid])
       }
    :: d_step { !knows[_pid] && till > 0 -> till--; borrowed[_pid]++ }
    :: d_step { !knows[_pid] && giver_saved.granted[_pid] > budget[_pid] ->
                budget[_pid] = giver_saved.granted[_pid] }
    :: d_step { /* The giver's word. It has stopped looking at an account that it has released. */
        !knows[_pid] && has_fallen && may_vouch ->
        has_seen_fall[_pid] = true;
        trades[_pid] = trades[_pid] && giver.released
       }
    :: d_step { !knows[_pid] && giver_saved.released -> knows[_pid] = true; trades[_pid] = false }
    :: d_step { /* Its first report, which turns its loans into a debt that is then paid. */
        knows[_pid] && receiver.adopted && !heard[_pid] ->
        heard[_pid] = true;
        if
        :: receiver.granted[_pid] < budget[_pid] + borrowed[_pid] ->
           receiver.granted[_pid] = budget[_pid] + borrowed[_pid]
        :: else
        fi
       }
    :: d_step { /* The receiver's update and word. */
        heard[_pid] && receiver_saved.granted[_pid] >= budget[_pid] + borrowed[_pid] &&
        receiver_saved.granted[_pid] == receiver.granted[_pid] ->
        budget[_pid] = receiver.granted[_pid]; borrowed[_pid] = 0;
        has_seen_fall[_pid] = has_fallen; trades[_pid] = !has_fallen
       }
    od
}

active proctype givers_leader() {
end:
    do
    :: d_step { !giver.released && givers_claims < LIMIT -> giver.granted[0]++ }
    :: d_step { !giver.released && givers_claims < LIMIT -> giver.granted[1]++ }
    :: d_step { /* An allotment is saved before the lender has it. */
        !giver.released && givers_claims < LIMIT ->
        giver.allotted++; till++; copy_giver(giver_saved, giver)
       }
    :: d_step { !giver.released -> giver.released = true; till = 0 }
    :: d_step {
        giver.read < to_giver -> giver.read++;
        if
        :: !giver.released -> giver.fills++
#ifndef LATE_FILL_DROPPED
        :: else -> giver.passed_on++
#else
        :: else
#endif
        fi
       }
    :: d_step { has_switched && giver.read == to_giver -> giver.has_mark = true }
    :: d_step { copy_giver(giver_saved, giver) }
    :: d_step { copy_giver(giver, giver_saved); till = 0 }
    :: d_step {
        giver_saved.has_mark && receiver_saved.adopted &&
        receiver_saved.taken == giver_saved.passed_on ->
        dropped = true;
        assert(receiver_saved.fills == to_giver + receiver_saved.read)
       }
    od
}

inline adopt(from) {
    receiver.adopted = true;
    receiver.granted[0] = from.granted[0]; receiver.granted[1] = from.granted[1];
    receiver.inherited = from.allotted; receiver.fills = from.fills
}

active proctype receivers_leader() {
end:
    do
#ifdef ADOPTS_UNSAVED_RELEASE
    :: d_step { !receiver.adopted && giver.released -> adopt(giver) }
#else
    :: d_step { !receiver.adopted && giver_saved.released -> adopt(giver_saved) }
#endif
    :: d_step { receiver.adopted && heard[0] && receivers_claims < LIMIT -> receiver.granted[0]++ }
    :: d_step { receiver.adopted && heard[1] && receivers_claims < LIMIT -> receiver.granted[1]++ }
#ifdef ALLOTMENT_FREED_EARLY
    :: d_step { heard[0] -> receiver.inherited = 0 }
#else
    :: d_step { heard[0] && heard[1] -> receiver.inherited = 0 }
#endif
    :: d_step {
        receiver.adopted && !dropped && receiver.taken < giver_saved.passed_on ->
        receiver.taken++; receiver.fills++
       }
    :: d_step { receiver.adopted && receiver.read < to_receiver -> receiver.read++; receiver.fills++ }
    :: d_step { copy_receiver(receiver_saved, receiver) }
    :: d_step { copy_receiver(receiver, receiver_saved); heard[0] = false; heard[1] = false }
    od
}

active proctype world() {
end:
    do
    :: d_step { to_giver + to_receiver < FILLS && !has_switched -> to_giver++ }
    :: d_step { to_giver + to_receiver < FILLS && has_switched -> to_receiver++ }
    :: d_step { giver_saved.released -> has_switched = true }
    :: has_fallen = true
    od
}
