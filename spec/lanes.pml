/*
 * A shard's two words on prices, and an account that changes lanes: one gateway, one session.
 *
 * Checked: whenever the gateway has the account open, the shard found it open at the look that the
 * gateway counts moves from, or at a later one. So the gateway's guard leaves no move out.
 *
 * Either lane's look may be any number of beats behind the other's, and passes by the accounts of
 * the other lane. Updates wait for the journal, and words go ahead of them with the bounds. Losses
 * are in words.pml. A look stands for settling too, which has the same rules.
 */
#define BEATS 4
#define COMMON 0
#define EXPRESS 1

/* Each has the beat, the account's lane and stop, and the two words. */
chan updates = [BEATS] of { byte, bit, bool, byte, byte };
chan words = [BEATS] of { byte, bit, bool, byte, byte, bool }; /* And whether they are a bound. */

byte last_open; /* The last beat at whose prices the account was found to have room. */

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

inline review() {
    if :: is_stopped = true :: is_stopped = false; last_open = beat fi;
    is_reviewed = true
}

active proctype Shard() {
    byte beat, looked[2], common;
    bit lane, was_in;
    bool is_stopped, was_stopped, is_reviewed, is_stricter;
    do
    :: atomic {
        beat < BEATS;
        beat++; was_in = lane; was_stopped = is_stopped; is_reviewed = false;
        if :: review() :: skip fi;
        if
#ifdef CHANGES_LANES_AT_OLD_PRICES
        :: lane = !lane
#else
        :: is_reviewed -> lane = !lane
#endif
        :: skip
        fi;
        /* The look that was under way in the new lane did not have the account. */
        if :: was_in != COMMON || is_reviewed -> looked[COMMON] = beat :: skip fi;
        if :: was_in != EXPRESS || is_reviewed -> looked[EXPRESS] = beat :: skip fi;
#ifdef THE_COMMON_WORD_PASSES_THE_EXPRESS
        common = looked[COMMON];
#else
        common = min(looked[COMMON], looked[EXPRESS]);
#endif
#ifdef LEAVES_THE_EXPRESS_LANE_WITHOUT_A_BOUND
        is_stricter = is_stopped && !was_stopped;
#else
        is_stricter = (is_stopped && !was_stopped) || lane < was_in;
#endif
        words!beat, lane, is_stopped, common, looked[EXPRESS], is_stricter;
        updates!beat, lane, is_stopped, common, looked[EXPRESS]
    }
    :: else -> break
    od
}

active proctype Gateway() {
    byte number, one, other, applied, guarded[2], early_until;
    bit lane, told_lane, early_lane;
    bool stopped, told_stop, early_stop, is_bound;
end:
    do
    :: atomic {
        if
        :: updates?number, told_lane, told_stop, one, other ->
            applied = number;
            lane = (number < early_until -> min(told_lane, early_lane) : told_lane);
            stopped = told_stop || (number < early_until && early_stop)
        :: words?number, told_lane, told_stop, one, other, is_bound ->
            if
            :: is_bound && number > applied ->
                early_lane = (applied < early_until -> min(early_lane, told_lane) : told_lane);
                early_stop = told_stop || (applied < early_until && early_stop);
                early_until = number;
                lane = min(lane, told_lane);
                stopped = stopped || told_stop
            :: else
            fi
        fi;
        guarded[COMMON] = max(guarded[COMMON], one);
        guarded[EXPRESS] = max(guarded[EXPRESS], other);
#ifdef ALL_GO_BY_THE_EXPRESS_WORD
        assert(stopped || last_open >= guarded[EXPRESS]);
#else
        assert(stopped || last_open >= guarded[lane]);
#endif
#ifdef WITNESS_TRADES_AHEAD_OF_THE_COMMON_WORD
        assert(stopped || guarded[lane] <= guarded[COMMON] + 1);
#endif
        number = 0; one = 0; other = 0; told_lane = 0; told_stop = false; is_bound = false
    }
    od
}
