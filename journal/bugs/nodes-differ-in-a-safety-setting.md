# Nodes could differ in a setting that safety rests on

**Found by** reading.

**How it showed.** A gateway whose file had a longer `blind_max` or a shorter `gain_wait` joined the cluster without a word.

**Cause.** Nodes compared a list of settings, and nobody added the later ones to it.

**Fix.** They compare every setting but seven, which only size or pace the node that reads them. So a new setting is compared by default.

**Test.** `Founding.NodesCompareWhatTheyRelyOnButNotWhatMayGrow`.

**Cost.** Nine more settings can be changed only with the cluster down.
