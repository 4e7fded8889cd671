# Upper bounds were taken as proof of a deficit

**Found by** outside tests.

**How it showed.** Sound orders were cancelled or blocked after a fall towards a stop-loss (fall-cancels-the-stop-loss), after a
gateway's restart (gateway-restart-makes-deficit, adopted-orders-block-what-fits, restart-cancels-protective-stop), after a
failover or a deposit in a dip (failover-cancels-on-prices, deposit-turns-dip-into-deficit), and after a late run of a `limit`
model (limit-model-false-deficit).

**Cause.** A deficit was judged by what gateways hold and by the books' sums of adopted orders. A hold never falls below its
token's charge, and a sum is valued at its extreme prices. Any change of the limit also let present prices count.

**Fix.** Those figures now only raise a suspicion. The leader fetches the account's orders from the exchanges (`Inquests`) and
values each (`judge`). What prices have done counts only after a run. For blocks, gateways report how much they hold beyond their
orders' need, and a room knows how much it overstates. Lowering the holds instead would let amends overspend, as they are charged
against the token.

**Test.** `DeficitProof.*`, `AdoptedStop.*` and `LateRun.*` in `tests/simulation`.

**Cost.** A deficit of open orders is found a round trip later, and not among the orders of an exchange that is away. Rulings are
paced to about a tenth of a leader's time. Three new messages, and 8 bytes more in each report of use. Speed was not measured.
