# The console rounded controls and prices

**Found by** an outside test.

**How it showed.** A collar of 0.0005 showed as 0.001.

**Cause.** Controls went through the browser's default format, which keeps three decimals. Orders' prices were rounded too.

**Fix.** Both are shown with up to nine decimals.

**Test.** `Console.KeepsFiguresLiveUnderThePointerAndSetsControls`, `Console.ListsTheOrdersOfAGatewayThatHasRestarted`.

**Cost.** None.
