# A mass cancel that was held up took later orders

**Found by** an outside test.

**How it showed.** A gateway was paused, or cut off from an exchange, with a mass cancel in hand. Seconds later it cancelled a protective stop that another client had placed meanwhile.

**Cause.** The request had no date, and took whatever the account had when it arrived.

**Fix.** Each time that the gateway sends it, it says how long the request has waited, and the exchange spares what other logins have placed since. One that was asked of an ended incarnation counts from that one's last lease.
A date on the exchange's clock would not do: the gateway may not know that clock, and it may have changed. Orders that the exchange has restored count as old, since their ages lack its downtime.

**Test.** `MassCancelInTransit.HeldUpByACutItSparesWhatHasComeSince`.

**Cost.** None. A request that lay unread in a paused gateway's socket can still take the orders of up to a lease term after it.
