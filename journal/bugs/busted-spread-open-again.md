# A busted spread was open again

**Seen.** A filled spread was busted in full. Its last report said New, with all ten open, though nothing rested. Before that, the whole got no bust or correction at all.

**Cause.** The whole's undone lots were read from its last leg, which a venue may bust later than the others.

**Fix.** They are what has traded in every leg, less what the client has been told stands. It costs a pass over the legs for each report of the whole. The test is `BustedSpreadsAreNotOpenAgain`.
