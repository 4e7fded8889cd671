# A slow exchange's orders were never found in deficit

**Found by** an outside test.

**How it showed** An exchange's messages took 120 ms. After a withdrawal, an account's bids there needed eight times its limit. It was stopped, but
there was no alert and no cancel.

**Cause** The ledger waited 50 ms and a few round trips to the gateways for the list of orders. It then asked again under a new id, and dropped every
late answer.

**Fix** It notes how long each exchange's last answer took, late ones too, and waits for twice as long on top, up to 5 s. It forgets that when an answer
fails to come, so an exchange that is away holds nothing up.

**Test** `DeficitProof.OneIsFoundInTheOrdersOfASlowExchange`.

**Cost** Beside a slow exchange, a deficit's cancels at the others wait for its answer too.
