# Adding `cancel_on_disconnect` to a login blocked replaces of its orders

**Found by** an outside test.

**How it showed.** A replace from 10 lots to 5 got `invalid_order`.

**Cause.** The amend got the login's present mark, and its order had the former one.

**Fix.** An amend inherits the mark that the gateway gave its order.

**Test.** `Switchboards.AnAmendKeepsItsOrdersMarkWhenTheLoginsSettingChanges`.

**Cost.** None.
