# An order that never filled left no record

**Open.** It has no test yet. `headroom simulate --seed 5000001141` shows it at 1deb7561, as `lost_approval`, and was one of about 1,500 seeds with an adapter.

**Seen.** An order was approved and sent. Two milliseconds later its adapter was killed and its gateway lost power, before any acknowledgement. The venue cancelled it unfilled 0.6 s later, while no adapter ran. It is in no journal.

**Likely cause,** from the log alone. A successor adopts what is open or has filled, and has no use for an order that has ended with nothing. This came with [sending before saving](../counting-lost-requests.md) as the default.

**Next.** Have the successor list such an order as ended when the login closes, so that the record is whole.
