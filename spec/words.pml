/*
 * A shard's word on prices, which goes ahead of its journal: one account, one gateway, one session.
 *
 * Checked: whenever the gateway has the account open, the shard had it open too, at the look that
 * the gateway counts moves from or at a later one. So the gateway's own guard, which covers all
 * moves since that look, leaves no move out.
 *
 * Updates wait for the journal and arrive in order. Words don't wait. Either may be lost, and after
 * a lost update the session takes no more. A stop stands for anything that takes away: a smaller
 * allowance, or the bound that goes with a smaller loan of slack. Each look makes one update, so
 * looks and updates have the same numbers. The first was open, and the gateway has it.
 */
#define LOOKS 5

chan updates = [LOOKS] of { byte };              /* Its number. */
chan words = [LOOKS] of { byte, byte, byte, bool }; /* after, updates, guarded, has a bound */

bool stopped_at[LOOKS + 1];
byte last_open = 1;

bool stopped;
byte applied = 1;
byte guarded = 1;
byte stops_known;
byte early_until; /* A bound holds until the update with this number. */

#define max(a, b) ((a) > (b) -> (a) : (b))

active proctype Shard() {
    byte look = 1, with_stops = 1, worded = 1;
    bool is_stricter;
    do
    :: atomic {
        look < LOOKS;
        look++;
        if :: stopped_at[look] = true :: last_open = look fi;
        is_stricter = stopped_at[look] && !stopped_at[look - 1];
        if :: updates!look :: skip fi;
        /* While the journal is stalled, a word has the bounds but no new look. */
        if :: worded = look :: skip fi;
        if :: words!with_stops, look, worded, is_stricter :: skip fi;
        with_stops = (is_stricter -> look : with_stops)
    }
    :: else -> break
    od
}

inline check() {
    assert(stopped || last_open >= guarded);
#ifdef WITNESS_TRADES_ON_A_LOOK_AHEAD_OF_THE_JOURNAL
    assert(stopped || guarded <= applied);
#endif
}

active proctype Gateway() {
    byte number, after, place;
    bool has_bound;
end:
    do
    :: atomic {
        updates?number;
        if
        :: number == applied + 1 ->
            applied = number;
#ifdef AN_OLDER_UPDATE_LIFTS_A_BOUND
            stopped = stopped_at[number];
#else
            stopped = stopped_at[number] || number < early_until;
#endif
            guarded = max(guarded, number);
            check()
        :: else
        fi;
        number = 0
    }
    :: atomic {
        words?after, number, place, has_bound;
#ifdef IGNORES_A_LOST_BOUND
        after = 0;
#endif
        if
        :: after <= max(applied, stops_known) && number >= stops_known ->
            stops_known = number;
            if
            :: has_bound && number > applied -> stopped = true; early_until = number
            :: else
            fi;
            guarded = max(guarded, place);
            check()
        :: else
        fi;
        number = 0; after = 0; place = 0; has_bound = false
    }
    od
}
