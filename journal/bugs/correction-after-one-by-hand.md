# A second correction undid terms that an operator had corrected already

**Found by** the seeded venue with gaps.

**How it showed.** A trade of 5 was corrected to 4 in a gap, and the operator booked that. The venue then corrected it to 1. The adapter took back 5 and booked 1, so the position was one too low, with no alert.

**Cause.** A listed correction with an ExecID of its own did not name its trade, so its dismissal marked none. And a gap that was dismissed with no list marked none either.

**Fix.** It names its trade. A dismissed gap stands among the trades, and a later correction of an earlier trade is held. So is a bust, unless it states the quantity that is booked.

**Test.** `Unread.ACorrectionIsHeldIfAnOperatorMayHaveBookedAnEarlierOne`, and the games.

**Cost.** After a gap that needed an operator, corrections of that day's earlier trades need one too.
