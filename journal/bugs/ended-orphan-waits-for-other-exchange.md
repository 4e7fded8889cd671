# An order that had left no trace waited for every exchange

**Found by** an outside test.

**How it showed.** One exchange was down when a gateway crashed. An order at another ended just then, or had a replacement waiting. Its FIX client heard nothing more of it.

**Cause.** The look-up learned an instrument's exchange only from a fill or a resting order, and otherwise waited for all to close the login.

**Fix.** It asks the gateway, which knows. A FIX session also names the instrument of an id that may have no record.

**Test.** `Inquests.AnOrderWaitsOnlyForItsOwnExchangeThoughNothingHasTradedThere`.

**Cost.** A binary inquiry names no instrument, so one about an id with no record still waits for every exchange.
