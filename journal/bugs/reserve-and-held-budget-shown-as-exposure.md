# Reserves and held budget were shown as open orders

**Found by** an outside test.

**How it showed.** In the sample firm an order that held 59,894 showed as 125,907 of exposure. With both gateways down, 11.7M showed as open orders,
and all 24 accounts were in alarm and stopped for a price move.

**Cause.** Exposure was all budget that was not known to be free. Gateways are told `price_move` for any want of room that is not proved, and the
views passed that on.

**Fix.** The views leave reserves out, and give what silent gateways hold as `unaccounted`, which raises no alarm. A stop names its cause. Inside the
ledger's row, `exposure` still has that part, as a load and a kill's cancels go by it.

**Test.** `Figures.AGatewaysReserveAgainstMovesIsNoExposure`, `Figures.WhatLostGatewaysHoldIsNotShownAsOpenOrders`,
`Console.TakesWhatIsTypedAndShowsNoHeldBudgetAsOpenOrders`.

**Cost.** In the API, `exposure` is an upper bound only together with `unaccounted`.
