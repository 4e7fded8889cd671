# A holder of a morning settlement lost its opening run

**Found by** CI.

**How it showed.** A test waited 30 s on `recalled` after `expire`. Four copies on one core all failed so.

**Cause.** The settlement marked the account for an ordinary run, in place of the opening run that it had waited for. Ordinary runs have only idle cores. All four copies ended within 5 s once their workers were given a free one.

**Fix.** A change of an account that awaits its opening run leaves it so.

**Test.** `Decisions.AHolderOfWhatSettlesAtTheOpenWaitsUntilItsPriceIsGiven`, on a full core.

**Cost.** After any other correction, an account still waits for an idle core.
