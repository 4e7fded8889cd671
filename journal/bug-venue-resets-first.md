# A venue that began its day ahead of `reset_at` stopped the firm

**Found by** an outside test.

**How it showed.** The venue logged out and started from 1, two seconds early. Nothing had traded, but the reset was held as a loss.

**Cause.** The adapter went on calling with the old numbers. The venue numbered three messages for each call, which looked like messages that were missed.

**Fix.** A session that has a `reset_at`, was logged out in step, and gets a Logon numbered 1, resets at its next call.

**Test.** `DropCopyGaps.AVenueThatBeginsItsDayAheadOfTheResetTimeIsFollowedAtOnce`.

**Cost.** It resets once more at `reset_at`.
