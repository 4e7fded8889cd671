# Orders went to the account that once had the name

**Found by** an outside test.

**How it showed.** A load renamed an account, and a new client got its name. That client, with 1,000 of equity, had an order that needed 75,000
approved, and the shares were booked to the renamed account.

**Cause.** A gateway kept a copy of the reference data for its look-ups, and took it for current until a place was reused. A rename reuses none. A
gateway that had just started also answered from the founding files.

**Fix.** The copy is dropped at any new reference data, which one atomic pointer shows. The first look-up of a C++ or C program waits for the ledgers, as
it may keep the id. Python and the standalone gateway look up each order's names afresh, and don't wait. Python's `cancel_all` waits up to 5 s, as it needs no lease to be carried out.

**Test.** `Embedding.AFormerNameIsNotFoundByARunningGatewayNorByOneThatStarts`.

**Cost.** With the ledgers down, a program's first look-up takes 30 s and finds nothing.
