/*
 * A FIX session that passes from one gateway to another, with one ClOrdID and one fill.
 *
 * Gateway 0 holds it first, and may stop at any step or go on for ever. Gateway 1 may take it over
 * at any step. A holder's changes reach the journal in order, and any last few may never.
 *
 * Checked: the ClOrdID leaves at most once, and never after it was rejected; no sequence number is
 * used twice; a fill has one ExecID, and comes again only with PossResend; and once the successor
 * has nothing left to do, the client has heard of the fill.
 */
#define AHEAD 2
#define REQUESTS 3

mtype = { unknown, approved, rejected };

typedef Session {
    mtype ticket = unknown;
    byte exec_id; /* Of the fill, once the session knows of it. */
    bool owed;
    byte next = 1;
    byte reserved = 1 + AHEAD
};

Session own[2];   /* In each gateway's memory. */
Session batch[2]; /* On its way to the keepers. */
bool has_batch[2];
Session saved[2]; /* What each knows to be saved. */
Session journal;
bool taken_over;
bool waits[2];    /* An approved order is in the gateway. */
bool flags[2];    /* It found its Trade owed. */

/* The exchange. */
byte left;
bool filled;

/* The client. */
byte requests;
byte highest;
bool was_rejected;
byte heard_id;

inline copy(to, from) {
    to.ticket = from.ticket; to.exec_id = from.exec_id; to.owed = from.owed;
    to.next = from.next; to.reserved = from.reserved
}

#define holds(g) (g == 0 || taken_over)
#ifdef USES_UNSAVED_NUMBERS
#define has_number(g) (own[g].next < own[g].reserved)
#else
#define has_number(g) (own[g].next < saved[g].reserved)
#endif
/* The client is connected to the newest holder. */
#define is_heard(g) (g == taken_over)

inline send(g) {
    if
    :: is_heard(g) -> assert(own[g].next > highest); highest = own[g].next
    :: else
    fi;
    own[g].next++;
    own[g].reserved = own[g].next + AHEAD
}

inline on_request(g, is_resent) {
    requests++;
    if
    :: own[g].ticket != unknown -> skip /* It gets the order's status. */
#ifndef CHECKS_RESENT_ORDER
    :: own[g].ticket == unknown && is_resent && g == 1 ->
        own[g].ticket = rejected; was_rejected = true
#endif
    :: else ->
        /* With no flag, it is a client's new attempt. */
        was_rejected = was_rejected && is_resent;
        if
        :: own[g].ticket = approved; waits[g] = true
        :: own[g].ticket = rejected; was_rejected = true
        fi
    fi;
    send(g)
}

#ifdef LEAVES_BEFORE_SAVE
#define may_leave(g) true
#else
#define may_leave(g) (saved[g].ticket == approved)
#endif
#ifdef TELLS_BEFORE_SAVE
#define may_tell(g) true
#else
#define may_tell(g) (saved[g].exec_id != 0)
#endif
#ifdef NO_FENCE
#define is_fenced(g) false
#else
#define is_fenced(g) (g == 0 && taken_over)
#endif

#define is_idle(g) (!has_batch[g] && !own[g].owed && !waits[g] && \
                    (own[g].exec_id != 0 || own[g].ticket != approved))

active [2] proctype gateway() {
    byte g = _pid;
    do
    :: atomic { is_heard(g) && has_number(g) && requests < REQUESTS ->
        if
        :: on_request(g, false)
        :: requests > 0 -> on_request(g, true)
        fi }
    :: atomic { holds(g) && !has_batch[g] -> copy(batch[g], own[g]); has_batch[g] = true }
    :: atomic { has_batch[g] && !is_fenced(g) ->
        copy(journal, batch[g]);
        if
        :: copy(saved[g], batch[g]); has_batch[g] = false
        :: skip /* It has yet to hear that. */
        fi }
    :: atomic { waits[g] && may_leave(g) ->
        waits[g] = false; left++;
        assert(left == 1);
        assert(!was_rejected) }
    :: atomic { left > 0 -> filled = true }
    /* From the exchange, or from the cluster's records. */
    :: atomic { holds(g) && filled && own[g].ticket == approved && own[g].exec_id == 0 ->
        own[g].exec_id = 1 + g; own[g].owed = true }
    :: atomic { holds(g) && own[g].owed && may_tell(g) && has_number(g) ->
        own[g].owed = false;
        if
        :: is_heard(g) ->
            assert(heard_id == 0 || heard_id == own[g].exec_id && flags[g]);
#ifdef WITNESS_TRADE_COMES_TWICE
            assert(heard_id == 0);
#endif
            heard_id = own[g].exec_id
        :: else
        fi;
        send(g) }
    :: atomic { g == 1 && !taken_over ->
        taken_over = true;
        copy(own[1], journal); copy(saved[1], journal);
#ifndef STARTS_AT_SAVED_NUMBER
        own[1].next = journal.reserved;
#endif
        own[1].reserved = own[1].next + AHEAD;
#ifdef FORGETS_WHAT_IS_OWED
        own[1].owed = false;
#endif
#ifndef REPEATS_WITH_NO_FLAG
        flags[1] = own[1].owed;
#endif
        }
    :: atomic { g == 1 && taken_over && filled && is_idle(1) -> assert(heard_id != 0) }
    od
}
