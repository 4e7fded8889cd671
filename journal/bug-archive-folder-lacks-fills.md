# The folder of `archive` lacks the fills of ended gateways' orders (open)

**Found by** an outside test.

**How it showed.** After a restart of its gateway, an order has its approval in the folder and no end. `export fills`
and `explain` have the fill, and the cluster keeps it.

**Cause.** The command copies gateways' journals, and such a fill is only in a shard's.

**Fix.** None. A shard's journal doesn't say which fills a gateway recorded before it ended, so adding only the others
means counting each order's fills in both, from the start, at every run. Adding all of them gives the folder most fills
twice, or files of another form, and either breaks programs that read it.

**Test.** `Trail.TheArchiveFolderHasAFillThatCameAfterItsGatewaysEnd`, which is expected to fail.

**Cost.** None.
