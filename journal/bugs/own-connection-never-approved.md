# `own_exchange_connection` could never approve an order

**Found by** an outside test.

**How it showed.** With the FIX adapter, which the manual said does every duty of an exchange node, each order got `no_adapter`.

**Cause.** No shipped node set `sees_own_connections`.

**Fix.** The adapter follows such orders. The gateway passes each approval on, and answers only once the adapter has saved it. The order is then in the adapter's books like any other, but is not sent.
The caller's reports go to the adapter too. A trade on the drop copy is its order's if it has the caller's ClOrdID, or else once the caller has reported a fill of as many lots.

| Option | Verdict |
| --- | --- |
| Only set the flag. | It overspends. At the gateway's end the ledger frees all that the node does not list, as `ANodeThatListsNoneOfItsOrdersFreesTheirRoom` shows. |
| Refuse to start. | This came first. It left a documented way in that nobody could use. |
| Answer at once, and tell the adapter afterwards. | A lost machine leaves orders resting that nobody has charged. A drop copy need not show them, and FIX 4.4 can't close another session. |
| Use a shadow cluster's mirror. | It ends an order that the drop copy has not shown within a second, which is safe only where nothing is at stake. |

**Then** an outside test found six faults in that. A named order claimed another's trade of the same size, and a namesake's end freed its charge. Fills in a row, or an unnamed order's cancel, stopped the account.
An amend that was answered after a restart kept the old name, and reports from before the adapter's first answer were dropped. So a name alone now proves nothing: a report must also have the order's terms, and no namesake.
All else waits for the caller's report.

**Later** an outside test found that a lasting order with a fill never ended, as its Canceled was taken for Done for day, and that no fill was booked at a venue whose reports have the firm's own Account.
Its fuzzer stopped two accounts of twelve with one restart of the adapter, which forgot former names. Each ticket now keeps its last 32 names, and a name finds its order with no Account.
The drop copy's New gives an order its OrderID, which tells it from an outside order with all the same terms. If two could be it, only the caller's reports count.

The next test found more, all in plain use:

| Fault | Fix |
| --- | --- |
| A lasting order's Canceled on a later day was held as an outside order's that lacked trades. | An order keeps its OrderID overnight, and its name explains its count after its end. |
| An end that the drop copy showed was dropped while the program's login was open, though the program had died. | The ticket keeps it until the login closes or a cancel waits. |
| An order was the namesake of its own refused try, and of earlier days' orders. | Neither counts. |
| An order that a bust had put back stopped its account for good if it filled again. So did a market order stay charged whose limit its program had rounded. | Reports find such an order by its name too, and a market order's limit may be any within its collar. |
| Each New on the drop copy passed over all of its account's orders in that instrument: 9.5 s of the adapter's time for 10,000 bids. | A name is looked up in its index alone. |
| A nameless fill, booked as an outside trade until it was reported, cancelled the rest of its reduce-only order. | Beside a reduce-only order it waits up to 0.5 s for the report. So a real outside trade with no ClOrdID cancels such an order that much later. |

**Still open** if the drop copy shows no New, or the order has been amended. The outside order's report is then the very message that the order's own would be.

**Test.** `OwnOrders.*` for the adapter's books, and `OwnConnectionLive.*` on the real programs, with amends against a kill and a credit limit.

**Cost.** Each approval in this mode waits for a save on the keepers. An unnamed order can't be cancelled by a kill, and after its program's end only an operator frees its charge.
