# A scaled move and an emptied list passed for facts

**Found by** an outside test.

**How it showed.** A fall of 5% was announced as up to 7.6%. An account had no recent denials once the gateway that denied its orders had restarted.

**Cause.** The move was the one that decides a shock, which is scaled to a scan range of 12%. Denials are kept in a gateway's memory, eight to a list.

**Fix.** The views compare each holding's price with its run's. A gateway says from when its list is whole.

**Test.** `Figures.AMoveIsThePricesOwnWhateverItsScanRange`, `Figures.AGatewaySaysFromWhenItRemembersDenials`.

**Cost.** A look at all accounts reads their holdings once. That was not timed.
