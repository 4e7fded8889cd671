# Any negative equity showed as 200% used

**Found by** an outside test.

**How it showed.** An account with no equity read 200% used, however deep its deficit.

**Cause.** No part can be given of equity that is not there, and `usage_of` returned 2 instead.

**Fix.** Such an account has no figure. The page says "over", or that it has no equity.

**Test.** `Console.KeepsFiguresLiveUnderThePointerAndSetsControls`.

**Cost.** In the API, `usage` is null for such an account, and 0 for an empty one.
