# A cancel's ClOrdID was used twice

**Seen.** Seed 5500000392 failed as `sent_twice`, with `send_before_saving` off.

**Cause.** Cancels pass their save while the keepers are down, whatever that setting says. A successor skipped their versions only if orders had gone ahead too.

**Cost.** The venue would refuse the repeat, and the next cancel came a second later.

**Fix.** Every successor skips them.

**Test.** The seeds, of which an eighth send nothing ahead.
