# A high print undid a real fall of over two scan ranges

**Found by** an outside test.

**How it showed.** A stock fell from 100 to 75, and printed 750 before its holder's next run. 35,000 was approved on a room of 2,500. A fall to 40 and a print
of 70 did the same, even with a run between them.

**Cause.** A node remembered only figures that were in no doubt. So 75 was forgotten, and the print counted from 100.

**Fix.** When a figure in doubt jumps again, the one that it leaves is kept as its *interim* figure. Orders must fit the room there too, and are charged from
whichever earlier figure is worse for them. It doesn't replace the one that had lasted, since both jumps may be bad. It ends when the figure comes back to
either, or has lasted. The shard journals it, for its next leader and for gateways that start.

**Test.** `LargeFall`, `BadPrint.AfterTwoJumpsAnOrderPaysFromWhicheverPriceIsWorseForIt` and `APrintThatHasComeBackToAnEarlierJumpIsForgotten`.

**Cost.** A bad print that is followed at once by a real jump holds accounts to their room at that print for `gain_wait`. Only one interim figure is kept. The first version kept the oldest, and so forgot the second step of a fall. Now it is the one that doesn't lie between the others.
If two lie on opposite sides, which takes two bad prints beside a real jump, it is the nearer.
A new shard record, `InterimsNoted`, and a new end to the checkpoint. Ledgers and gateways take about 40 bytes more for each instrument.
