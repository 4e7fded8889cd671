# Trades were missed in time that was called proved

**Found by** an outside test.

**How it showed.** Four ways left the books at 0 or 8,400 of 9,500 shares, with no gap held: a reset while the adapter was away, after which the new numbers had passed the old; a venue's reset with one trade ahead of the Logon; a lagging fill that cleared a gap; and a trade that was reported ten minutes after its TransactTime. A fifth lost the second side of a listed cross.

**Cause.** Only a lower number counted as a reset, and only once the session was in step. A missing fill of ours counted for a skipped number. The list began five minutes before the gap, and only its first side was read.

**Fix.** `Gaps` keeps the last number of ours that the venue has answered, and a request for that is a reset. So is a high Logon after a missed `reset_at`. Numbers that went back are a gap at once. No fill clears a gap, though as many fills as it has messages still let a load through. The seeded test then showed that the answer to a reset must count too, or a crash just after one hid the next. The list begins a day earlier, and each side is compared. A low Logon alone is still not followed with a reset, as that would wipe a standby venue's queue.

**Test.** The seeded `ProvedTime.HasNoTradeThatNeverCame`, `DropCopyGaps.*`, `Matrices.AGapIsNotSettledByAFillThatMayHaveLaggedBehindIt`, `Matrices.EachSideOfAListedTradeIsCompared`.

**Cost.** Longer lists, during which every account is stopped: 23 s for 20,000 trades at 1,000 a second, against 3 s. Asking for five minutes first would shorten that, but would let orders pass a late trade meanwhile. At a venue that gap-fills trades and lists none, each such gap needs an operator. A trade that is over a day late, or older than the last 500,000, can still be lost in a gap.
