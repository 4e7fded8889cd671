# A mass cancel that was held up took later orders

**Found by** an outside test.

**How it showed.** A gateway was paused, or cut off from an exchange, with a mass cancel in hand. Seconds later it cancelled a protective stop that another client had placed meanwhile.

**Cause.** The request had no date, and took whatever the account had when it arrived.

**Fix.** Each time that the gateway sends it, it says how long the request has waited, and the exchange spares what other logins have placed since. One that was asked of an ended incarnation counts from that one's last lease.
A date on the exchange's clock would not do: the gateway may not know that clock, and it may have changed. Orders that the exchange has restored count as old, since their ages lack its downtime.

**Still open** for those: an order from between the request and the restart is cancelled too. To spare it, the exchange would need a sure bound on its own downtime, and a standby's or a booted machine's clock gives none. A wrong guess would leave an order live that was to be cancelled.

**Test.** `MassCancelInTransit.HeldUpByACutItSparesWhatHasComeSince`. `KnownIssueAtAVenue.AMassCancelThatIsHeldUpOverARestartSparesLaterOrders` is expected to fail.

**Cost.** None. A request that lay unread in a paused gateway's socket can still take the orders of up to a lease term after it.
