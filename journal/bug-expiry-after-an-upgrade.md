# After an upgrade on an expiry night, options expire at the next morning's price (open)

**Found by** an outside test.

**How it shows** Release a579be9 closed an option's last day with its stock at 105. After the upgrade the feed started at 99, and `open-day` let calls
at 100 lapse.

**Cause** That release noted no closes, so the feed's first prices stand for them, as after a close with stale prices.

**What would mend it** The close is on no record, so only a refusal can. The books know that it is unknown, and [imports](bug-import-at-other-figures.md)
are refused by that. Refusing `open-day` too would keep the whole firm shut until a load, also where the feed starts with the true closes. That was not
built. A load on that night, or a feed that starts with the closes, gives the right price.

**Test** Expected to fail: `KnownIssueAtAClose.NothingExpiresAtAPriceFromAfterAnUpgrade`.
