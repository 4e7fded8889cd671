/*
 * One order that an adapter sends ahead of its save, while a successor may take over.
 *
 * Adapter 0 holds the books first, and may stop at any step or go on for ever. Adapter 1 may fence
 * it at any step, and later displaces it at the venue. The gateway repeats the order to either,
 * until it dies. Its ledger then closes its login, and frees whatever the answer lacks.
 *
 * Checked: the venue gets the order at most once; never if it is told as rejected, or left out of
 * the answer; and its fill is never taken for an outside trade.
 */
mtype = { none, unsent, sent, asked, known, rejected };

typedef Books {
    bool warns; /* Orders may have gone ahead of these books. */
    mtype ticket = none
};

Books own[2];
Books journal;
bool taken_over;

/* The successor. */
bool doubts;
bool has_end;       /* The gateway has said where its requests ended, */
bool is_before_end; /* and the order was among them. */
bool parked;
bool in_step;

/* The gateway and its ledger. */
bool approved;
bool dead;
bool told_rejected;
bool closed;
bool left_out;

/* The venue. It keeps its report until a holder has saved it. */
byte session;
byte received;
bool reported[2];
bool outside;

#ifdef GOES_AHEAD_UNANNOUNCED
#define may_go_ahead own[0].warns
#else
#define may_go_ahead journal.warns
#endif

#ifdef SENDS_A_RESENT_ORDER
#define may_have_gone false
#else
#define may_have_gone (doubts && (!has_end || is_before_end))
#endif

#ifdef ASKS_THE_GATEWAY_TOO_SOON
#define may_ask_gateway true
#else
#define may_ask_gateway in_step
#endif

/* The venue's numbers say whether it has had the order, and its word of that may come late. */
#ifdef CLOSES_ON_SILENCE
#define is_counted true
#else
#define is_counted (received == 0 || reported[1] || journal.ticket != none)
#endif

#ifdef CLOSES_OUT_OF_STEP
#define may_close (!doubts || is_counted)
#else
#define may_close (!doubts || (in_step && is_counted))
#endif

inline send(a) {
    own[a].ticket = sent;
    if
    :: session == a -> received++
    :: true /* It is lost on its way. */
    fi
}

inline take(a) {
    if
    :: a == 1 && may_have_gone -> own[a].ticket = asked
#ifdef REJECTS_AN_EXPIRED_ORDER
    :: a == 1 && may_have_gone -> own[a].ticket = rejected
#endif
    :: !(a == 1 && may_have_gone) && (a == 0 || in_step) -> own[a].ticket = unsent
    :: !(a == 1 && may_have_gone) -> own[a].ticket = rejected
    fi
}

inline hear(a) {
    reported[a] = true;
    if
    :: own[a].ticket != none -> own[a].ticket = known
#ifndef BOOKS_AN_UNKNOWN_NAME
    :: own[a].ticket == none && a == 1 && doubts -> parked = true
#endif
    :: else -> outside = true
    fi
}

inline check() {
    assert(received <= 1);
    assert(!(received > 0 && (told_rejected || left_out)));
    assert(!outside)
}

active proctype all() {
    do
    :: atomic {
        if
        :: !approved && !dead -> approved = true
        :: !dead -> dead = true

        :: !own[0].warns -> own[0].warns = true
        :: approved && own[0].ticket == none -> take(0)
        :: own[0].ticket == unsent && (may_go_ahead || journal.ticket == unsent) -> send(0)
        :: session == 0 && received > 0 && !reported[0] -> hear(0)
        :: !taken_over ->
            journal.warns = own[0].warns;
            journal.ticket = own[0].ticket;
            told_rejected = journal.ticket == rejected

        :: !taken_over ->
            taken_over = true;
            doubts = journal.warns;
            own[1].ticket =
                (journal.ticket == unsent || journal.ticket == sent -> asked : journal.ticket)
        :: taken_over && session == 0 -> session = 1
        :: session == 1 && received > 0 && !reported[1] -> hear(1)
        :: session == 1 -> in_step = true
        :: taken_over && may_ask_gateway && !dead && !has_end ->
            has_end = true;
            is_before_end = approved
        :: taken_over && approved && !closed && own[1].ticket == none -> take(1)
        :: parked && own[1].ticket != none -> parked = false; own[1].ticket = known
        :: own[1].ticket == unsent -> send(1)
        :: in_step && own[1].ticket == asked -> own[1].ticket = (received > 0 -> known : rejected)
        :: own[1].ticket == rejected -> told_rejected = true
        :: taken_over && dead && !closed && may_close ->
            closed = true;
#ifdef WITNESS_ONLY_THE_VENUE_REMEMBERS
            assert(!(parked && own[1].ticket == none));
#endif
#ifndef ADOPTS_NOTHING
            own[1].ticket = (parked -> known : own[1].ticket);
#endif
            left_out = own[1].ticket == none
        fi;
        check()
    }
    od
}
