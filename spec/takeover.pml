/*
 * A warm takeover: one account, two gateways, two failovers, and orders of one unit that may end.
 *
 * Checked: no approval takes the open orders beyond the limit, nor beyond the room that prices have
 * left at the leader's last word, while a successor
 *   - hears only brief first reports, which leave out what the gateway knows to be saved,
 *   - may have lost saved entries to `accept-loss`, and
 *   - leaves the account out of its first update, and opens it later.
 *
 * lending.pml has the loans' own messages, and words.pml the time between a move and its word.
 */
#define LIMIT 2
#define TERMS 3

typedef Books { byte allotted, granted[2], returned[2], debt[2] }
typedef Gateway {
    byte granted, returned, used;
    byte term;    /* Of the leader that it has its session with. */
    bool open;    /* It has had that session's first update. */
    bool trades;  /* Its terms have no stop. */
    bool unsaved  /* It has reported the account, and no update has shown that to be saved. */
}

Books books, saved;
Gateway gateway[2];
byte term = 1;
byte till;
byte inherited;
bool spoken[2] = true;
bool is_saved = true;
bool has_lost;       /* The journal has gone back. */
bool waits;          /* The leader has yet to open the account. */
bool has_fallen;     /* Prices have taken all of the room, */
bool lets_trade = 1; /* and this is what the leader's terms say. */

#define me gateway[_pid]
#define claim(g) (books.granted[g] - books.returned[g] + books.debt[g])
#define claimed (books.allotted + claim(0) + claim(1))
#define is_with_leader (me.term == term && me.open)

inline copy(to, from) {
    to.allotted = from.allotted;
    to.granted[0] = from.granted[0]; to.returned[0] = from.returned[0]; to.debt[0] = from.debt[0];
    to.granted[1] = from.granted[1]; to.returned[1] = from.returned[1]; to.debt[1] = from.debt[1]
}
inline book_use() {
    books.returned[_pid] = me.returned;
    books.debt[_pid] = (me.used + me.returned > books.granted[_pid] ->
                        me.used + me.returned - books.granted[_pid] : 0);
    is_saved = false
}
inline approve() {
    me.used++;
    assert(gateway[0].used + gateway[1].used <= LIMIT);
    assert(!(has_fallen && is_with_leader))
#ifdef WITNESS_TRADES_AFTER_TWO
    ; assert(!(me.term == TERMS && me.open && inherited == 0 && me.used == LIMIT))
#endif
}

active [2] proctype Gateways() {
    d_step { me.term = 1; me.open = true; me.trades = true }
    do
    :: d_step { me.trades && me.granted > me.returned + me.used; approve() }
    :: d_step { /* A loan, which the leader never gets to book. */
        me.trades && is_with_leader && till > 0;
        till--;
        approve()
    }
    :: d_step { me.used > 0; me.used-- }
    :: d_step { /* It gives a unit back, and the leader lends that again at once. */
        is_with_leader && !waits && me.granted > me.returned + me.used;
        me.returned++;
        book_use();
        me.unsaved = true;
        books.allotted++;
        till++
    }
    :: d_step { is_with_leader; book_use(); me.unsaved = true } /* Any other report. */
    :: d_step { /* A first report. */
        me.term != term;
        bool is_brief = me.open && me.term + 1 == term;
#ifndef BRIEF_AFTER_LOSS
        is_brief = is_brief && !has_lost;
#endif
        bool is_listed = !is_brief;
#ifndef UNSAVED_LEFT_OUT
        is_listed = is_listed || me.unsaved;
#endif
#ifndef DEBT_LEFT_OUT
        is_listed = is_listed || me.used + me.returned > me.granted;
#endif
        if
        :: is_listed ->
            if
            :: me.returned > books.returned[_pid] && books.granted[_pid] > books.returned[_pid] ->
                books.allotted = books.allotted + me.returned - books.returned[_pid];
                inherited = inherited + me.returned - books.returned[_pid]
            :: else
            fi;
            /* What a lost entry had granted becomes a debt. */
            me.granted = (me.granted > books.granted[_pid] -> books.granted[_pid] : me.granted);
            me.returned = (me.returned > me.granted -> me.granted : me.returned);
            book_use()
        :: else
        fi;
        me.unsaved = is_listed; me.term = term; me.open = false; spoken[_pid] = true;
        is_brief = false; is_listed = false
    }
    :: d_step { /* An update. It has the word, and rests on saved books. */
        me.term == term && is_saved;
        me.granted = saved.granted[_pid];
        me.unsaved = false;
        me.open = true;
#ifdef OLD_TERMS_KEPT
        me.trades = (waits -> me.trades : lets_trade)
#else
        me.trades = !waits && lets_trade
#endif
    }
    :: d_step {
        spoken[_pid] && !waits && claimed < LIMIT && books.granted[_pid] < LIMIT;
        books.granted[_pid]++;
        books.debt[_pid] = (books.debt[_pid] > 0 -> books.debt[_pid] - 1 : 0);
        is_saved = false
    }
    od
}

inline fail_over() {
    term++;
    copy(books, saved);
    inherited = books.allotted;
    till = 0; spoken[0] = false; spoken[1] = false; is_saved = true; waits = true
}

active proctype Leader() {
    do
    :: d_step { !waits && is_saved && claimed < LIMIT; books.allotted++; copy(saved, books); till++ }
    :: d_step { !is_saved; copy(saved, books); is_saved = true }
    :: d_step { term < TERMS; fail_over() }
    :: d_step { term < TERMS; fail_over(); has_fallen = true }
    :: d_step { /* The entries of the first grants are lost. No gateway trades until all are back. */
        term == 1;
        saved.allotted = LIMIT;
        saved.granted[0] = 0; saved.returned[0] = 0; saved.debt[0] = 0;
        saved.granted[1] = 0; saved.returned[1] = 0; saved.debt[1] = 0;
        has_lost = true;
        fail_over()
    }
    :: d_step { waits; waits = false; lets_trade = !has_fallen }
    :: d_step {
        !waits && inherited > 0 && spoken[0] && spoken[1];
        books.allotted = books.allotted - inherited;
        inherited = 0;
        is_saved = false
    }
    od
}
