# A late trade was booked in the company that had its symbol by then

**Found by** an outside test.

**How it showed.** An account bought 1,000 S by telephone. S was renamed, and another company imported as S. If the trade was resent after that, or its price corrected, the books had 1,000 of the other company, with no alert.

**Cause.** A load, a split and a reused account each state a cutoff. A rename stated none, and a trade was looked up by today's names.

**Fix.** The adapter notes each symbol that an instrument gives up, with the time at which it heard of that, until the next load. An outside trade under it is held unless it is surely later. That is checked at each attempt to book, so a report that waited for an import is covered. A correction may not move a trade to such a symbol. Trades that were booked before the adapter heard of both changes are listed for an operator.

**Test.** `SymbolChangesHands.*`.

**Cost.** Outside trades in the new holder are held if the adapter was away when they were made, or if they have only that day's date. Options were left out at first, as expired ones give their places back by the thousand. Now only those are, and any change of over 1,024 options at once.
