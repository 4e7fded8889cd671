# A kill reported success for cancels that had not arrived

**Found by.** An outside test.

**How it showed.** With an adapter cut from the ledgers, `kill --cancel` gave no warning, and a `revive` left the order
live. With a venue logged out, no day with an expiry could be opened.

**Cause.** An exchange that has had no cancel has none waiting, which was taken for done. An expiry needed the same rest
as a load.

**Fix.** Both commands look for the orders themselves: at the exchanges for the firm, and else at the gateways and among
the adopted. A day's start waits a second for whole rest, and then needs only the day orders' cancels, or nothing with
`--confirm`.

**Test.** `Decisions.AnExchangeThatHasHadNoCancelHasNotConfirmedIt` and
`Decisions.ADayWithAnExpiryCanBeOpenedWithoutAnExchange`.

**Cost.** Orders on a caller's own connection hold up such a `revive` until they end, or it is given `--confirm`.
