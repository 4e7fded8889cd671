# In a crash that doubled a volatility, holders couldn't sell their calls

**Found by** an outside test of the fix that doubts a volatility in a crash.

**How it showed.** The whole market fell 25%, and a call's volatility went from 0.3 to 0.7. For `gain_wait`, a holder with little else got `budget_elsewhere` for
its sale, even reduce-only.

**Cause.** At the volatility that had lasted the calls are worthless, so `BelievedRoom::bound` took their slack, while the sale is charged at the new one. Only an
account in deficit had a way out for closes. And once a part had filled, the gateway took the rest for a hedge, as a sheet's row doesn't net options.

**Fix.** The doubt is kept, since without it a bad volatility makes room. A sound account whose gateways hold the right to close what has jumped gets the slack that
those orders need, for reduce-only orders alone. It gets none in a scenario where closing all its holdings, beside its other open orders, would not fit at the
believed figures. A gateway tells a hedge by the sheet's list of options.

The first version took any sale of options to be a giveaway, and so held accounts to closes whose orders fitted anyway. It now goes by the refused order's own loss.

**Test.** `WildCrash` in `tests/simulation/hidden_fall_test.cpp`.

**Cost.** While such an order is open, the account's others get `price_move`. The sale must be marked: an unmarked one is still charged the margin at the price that
had lasted, and has only the believed room.
