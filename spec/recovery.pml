/*
 * Getting a dead gateway's budget back: expiry, seal, close the login, merge.
 *
 * The gateway may be alive all along, and any of its messages may arrive at any later time. The
 * ledger may crash at any step and start again. One keeper may come back with an empty disk.
 *
 * Checked: once the unspent budget is free, the gateway approves nothing; every approval that is
 * ever acknowledged or ever reaches the exchange is in the ledger's books; and none is there twice.
 */
#define ORDERS 2
#define KEEPERS 3

#define first(count) ((1 << (count)) - 1) /* A set of orders has one bit for each. */
#define size(set) (((set) & 1) + (((set) >> 1) & 1) + (((set) >> 2) & 1))
#define larger(a, b) (a > b -> a : b)

/* The gateway. */
bool leased = true;
byte approved;
byte confirmed[KEEPERS]; /* How many records each keeper has said that it synced. */
byte acknowledged;

/* The keepers. */
byte stored[KEEPERS];
bool fenced[KEEPERS];
bool catching_up; /* Keeper 0, which stands for any of them. */
bool wiped;
byte asked;       /* The peers that it has heard from while catching up. */
byte told;        /* The peers that know that it has restarted. */

/* The exchange. */
bool login_open = true;
byte accepted;

/* The ledger. */
mtype = { watching, sealing, closing, merging, reclaimed };
mtype stage = watching;
byte answered; /* Keepers that have confirmed the fence. */
byte sealed_at;
byte listed;
byte booked, charged;

/*
 * An answer that keeper 0 gave before it lost its disk must not be counted with a peer's answer
 * from after its catching up: the request may have reached the peer too late to be copied back.
 */
bool old_confirmation, old_fence;
#ifdef COUNTS_FORGOTTEN_ANSWERS
#define knows_of_restart(k) false
#else
#define knows_of_restart(k) (k == 0 && wiped || told & (1 << k))
#endif

inline check_books() {
    if
    :: stage == reclaimed ->
        assert((first(acknowledged) & ~booked) == 0);
        assert((accepted & ~booked) == 0);
        assert(charged == size(booked))
#ifdef WITNESS_ADOPTS_UNSAVED_ORDER
        ; assert(!(wiped && acknowledged == 1 && sealed_at == 1 && booked == first(2)))
#endif
    :: else
    fi
}

inline acknowledge_up_to(a, b) {
    if
    :: confirmed[a] > acknowledged && confirmed[b] > acknowledged -> acknowledged++
    :: else
    fi
}

inline take_record(k) {
    stored[k]++;
    if
    :: knows_of_restart(k) && old_confirmation -> confirmed[0] = 0; old_confirmation = false
    :: else
    fi;
    confirmed[k] = stored[k];
    acknowledge_up_to(0, 1);
    acknowledge_up_to(0, 2);
    acknowledge_up_to(1, 2);
    check_books()
}

inline take_fence(k) {
#ifndef READ_WITHOUT_FENCE
    fenced[k] = true;
#endif
    if
    :: knows_of_restart(k) && old_fence -> answered = answered & ~1; old_fence = false
    :: else
    fi;
    answered = answered | (1 << k);
    sealed_at = larger(sealed_at, stored[k])
}

inline copy_from(k) {
    stored[0] = larger(stored[0], stored[k]);
#ifndef KEEPER_FORGETS_FENCE
    fenced[0] = fenced[0] || fenced[k];
#endif
    asked = asked | (1 << k);
    told = told | (1 << k);
#ifdef CATCH_UP_FROM_ONE
    catching_up = false
#else
    catching_up = size(asked) < 2
#endif
}

active proctype Gateway() {
    do
    :: d_step { leased && approved < ORDERS; approved++; assert(stage != reclaimed) }
    :: d_step { leased; leased = false }
    od
}

active [KEEPERS] proctype Keeper() {
#define me (_pid - 1)
#define answering (me != 0 || !catching_up)
    do
    :: d_step { answering && !fenced[me] && stored[me] < approved; take_record(me) }
    :: d_step { answering && stage == sealing; take_fence(me) }
    :: d_step {
        me == 0 && !wiped;
        wiped = true; catching_up = true; stored[0] = 0; fenced[0] = false;
        old_confirmation = true; old_fence = true
    }
    :: d_step { me != 0 && catching_up; copy_from(me) }
    od
}

active proctype Exchange() {
    do
    :: d_step { login_open && approved > 0; accepted = accepted | 1; check_books() }
    :: d_step { login_open && approved > 1; accepted = accepted | 2; check_books() }
    od
}

#ifdef EARLY_RECLAIM
#define expired true
#else
#define expired (!leased) /* leases.pml shows that the ledger can know this. */
#endif
#ifdef SEAL_ONE_KEEPER
#define QUORUM 1
#else
#define QUORUM 2
#endif

active proctype Ledger() {
    do
    :: d_step { stage == watching && expired; stage = sealing }
    :: d_step { stage == sealing && size(answered) >= QUORUM; stage = closing }
    :: d_step {
        stage == closing;
#ifndef LOGIN_LEFT_OPEN
        login_open = false;
#endif
        listed = accepted;
        stage = merging
    }
    :: d_step {
        stage == merging;
        booked = first(sealed_at) | listed;
#ifdef MERGE_WITHOUT_TOKENS
        charged = sealed_at + size(listed);
#else
        charged = size(booked);
#endif
        stage = reclaimed;
        check_books()
    }
    :: d_step { /* A crash. Nothing is saved before the merge. */
        stage != watching && stage != reclaimed;
        stage = watching; answered = 0; sealed_at = 0; listed = 0
    }
    od
}
