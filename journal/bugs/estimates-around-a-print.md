# A quiet name's estimate went wrong once the name had printed

**Found by** an outside test of [an earlier fix](print-ends-an-estimate.md), on real processes.

**How it showed.** In three ways, each during the doubt of that print:

- The estimate stopped following its market. After a second fall, 33,915 was approved on a room of 2,416.
- A new leader lost it, and approved 49,680 on 6,000.
- A print above the last price was taken from the holder twice: a room of 6,000 showed as -11,512.

**Cause.** The older estimate replaced the newer, was never noted, and was a move from the print, whose gain the room had never had.

**Fix.** A name has up to two estimates, as prices: from its last print, and from where it was taken to be before. Both follow the market, both are noted, and the room holds at each. A loss counts only from as far as the doubt reaches, and comes off after the doubts.

**Test.** `DoubtedEstimate`.

**Cost.** None.
