# A resumed connection lacked fills, in silence

**Found by** an outside test.

**How it showed.** A client with 20,000 cancel-on-disconnect quotes resumed its connection. It got 16,384 ends, and not the fill before them.

**Cause.** A connection kept its last 16,384 reports. `Client` ignored the count in the Welcome that showed the hole, and Follow had no answer
while the gateway lived. A connection that was dropped for its place lost its reports likewise.

**Fix.** The living gateway answers Follow, with the trades from the shard's journal and the order's state from its own tables. It calls an order ended
only once the journal has all of its lots. `Client` follows every order of a connection that has a hole or is gone. The buffer now holds more than a
connection can have unread, so that a plain break makes no hole.

**Test.** `Heard.LotsAreThoseBookedAndTheEndComesLast`, with buffers of 4, and `Binary.ReportsThatTheGatewayNoLongerHasComeFromTheRecords`.

**Cost.** A busy connection takes 20 MB. After a hole, the orders from before it are heard of only when their fills are booked.
