# Two adapters both booked a trade in a simulated exchange's instrument

**Found by** an outside test.

**How it showed.** Two adapters shared a drop copy, beside a simulated exchange. An outside trade of 30 in that node's instrument gave a position of 60.

**Cause.** An adapter left a trade to the instrument's node only if that was an adapter.

**Fix.** The first adapter has the instruments of simulated exchanges.

**Test.** `Matrices.OnlyTheFirstAdapterBooksATradeInASimulatedExchangesInstrument`.

**Cost.** With `shares_drop_copy` unset, the other adapters hold such a trade.
