# A default cluster blocks half of all spreads

**Open.** With two exchanges and no `exchange_node`, instruments are dealt out in turn. So two strikes of one stock may be on different nodes, and their spread is `invalid_order`.

Dealing by underlying would mend options but not calendars, and would move the instruments of clusters that exist. The fix is for `init` to found a firm with one exchange, or to write that column.

**Test.** `Spreads.KnownIssueTwoOptionsOfOneStockTradeTogetherInADefaultCluster`.
