# A cancel's answer overtook the fills and amends before it

**Found by** an outside test.

**How it showed.** A program followed 20,000 orders of an ended gateway and cancelled them. It heard of 0 of their 200 filled lots. Another got `cancelled`,
then `amended`, and no end for the new token.

**Cause.** The answer ended the order before the records had been asked about it, and only the last 16,384 ended orders were kept.

**Fix.** An answer from another connection is passed on only if it ends exactly the lots that are known to be open, with no amend pending. Otherwise the
records tell the rest, and then the end. An order counts towards the 16,384, and its day begins, only once it has been heard out.

**Test.** `Heard.*`, `Following.ACancelFromElsewhereIsToldAfterWhatCameBeforeIt`, `Following.AnEndedOrderIsKeptHoweverLongTheRecordsAreSilent`. Two older tests
expected the end first, and now expect it last.

**Cost.** Such a cancel is answered after the reclaim, or when the order's own gateway can be reached again.
