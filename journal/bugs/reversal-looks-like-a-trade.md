# A reversal looked like a trade

**Found by** an outside test.

**How it showed.** A dismissed bust made the day's value negative, and 180,000 passed a limit of 100,000. A corrected trade counted twice, and one that the drop copy told first counted, and was streamed, three times. Held fills and outside short sales used no locate. `explain` counted busted lots.

**Cause.** Every change of a position was a plain fill, and a separate event took a bust's value off again.

**Fix.** Each fill has a role, in bits that earlier releases left zero. Only a trade counts, and of a rebooking only a rise in price. Transfers, which give a booked trade to its order, are no rows of their own. Lots that an operator books for an order are counted at the order's price. Unmarked events keep the old offset.

**Test.** `ModelVenue.*` now compares the lots counted with those traded. `Shard.OnlyWhatAFillAddsCountsForTheDaysValue`, `Uncharged.LotsThatAnOperatorHasBookedCountForTheDayAndEnlargeNoAmend`.

**Cost.** The stream has a new type of line. An outside trade that is held and then booked with `correct` still counts for nothing, as a dismissal doesn't say whether it was real.
