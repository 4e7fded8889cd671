# A cluster that was founded on a snapshot booked that day's trades again

**Found by** a review.

**How it showed.** A shadow cluster goes live by a snapshot. The new cluster's first Logon collected the day's trades, which the snapshot had.

**Cause.** The files had only a date, which stands for that day's start.

**Fix.** A snapshot of a cluster with an adapter states its time in `as_of.csv`, and a firm's own files may. The drop copy's proved time begins a minute before it.

**Later,** for midday files that don't say so. They can't be told from the morning's, so three ways were weighed.

| Way | Verdict |
| --- | --- |
| Hold each trade from before the first start. | That is the ordinary midday start on last night's files. The morning's trades would each need a `correct`. |
| Refuse a first start during the files' day, unless they state a time. | It refuses every first start that the manual describes, for a fault that few have. |
| Hold that day's trades from before `positions.csv` was last written. | Chosen. A file has no trade from after its writing, and a copy can only make that time later, so an error holds a trade and never doubles one. |

The third was first turned down, as a copy at midday holds a sound morning. But that stops those accounts and says why, where the old way gave them a wrong position in silence.
Files of an earlier date have said that they are its close, and those written before their day began are an ordinary statement. Neither holds anything.
The time is read at each start and not stored. If it moves later, a trade that is booked already is still known as a repeat.

**Test.** `Founding.NoTradeOfAMiddaySnapshotIsBookedAgain`, `FilesThatStateNoTimeMayHaveEachTradeFromBeforeTheyWereWritten`.

**Cost.** Trades of the snapshot's last minute are held. So are the morning's, if last night's files were copied at midday with a new time. No order pays for it.
