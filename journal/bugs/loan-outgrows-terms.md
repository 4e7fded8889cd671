# A loan of slack grew beyond what a cut-off gateway allowed for

**Found by** reading, against the rule that all that goes out must fit every statement that a gateway may still use.

**How it showed** While one gateway was cut off from the ledgers, a loan grew from 59 to 238,000, and another offered 18,500 shares on it. The price rose by 1.5%, which put
the account 10,000 over its room. The first gateway took unseen orders to be about 3,000, and approved all of 20 more sales.

**Cause** Grants of money and noted slopes waited until every gateway's terms allowed for them. Loans did not. And the terms counted the newest loan, though a gateway may still have a larger, older one.

**Fix** A loan grows only within the terms, which are raised first. They count the loan that is in the books.

**Test** `UnseenOrders.NoneRestOnSlackThatACutOffGatewayDoesNotAllowFor`.

**Cost** A much larger loan takes one more round trip, and while a gateway is cut off, until its lease has ended.
