# A cluster that was founded on a snapshot booked that day's trades again

**Found by** a review.

**How it showed.** A shadow cluster goes live by a snapshot. The new cluster's first Logon collected the day's trades, which the snapshot had.

**Cause.** The files had only a date, which stands for that day's start.

**Fix.** A snapshot of a cluster with an adapter states its time in `as_of.csv`, and a firm's own files may. The drop copy's proved time begins a minute before it.

**Still open** for midday files that don't say so: they can't be told from the morning's.

**Test.** `Founding.NoTradeOfAMiddaySnapshotIsBookedAgain`.

**Cost.** Trades of the snapshot's last minute are held.
