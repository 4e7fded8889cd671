# `status`, `restart` and the metrics took any answer for health

**Found by** an outside test.

**How it showed.** An adapter with no session was `up`, and `restart` went on to break the next. A dead adapter was `up` with its standby's pid. With
no etcd, a firm's own feed had no metrics. `status` overlooked a host with all the gateways, and nodes that still ran with old `[controls]` or
`[desk]`.

**Cause.** Each of the three asked its own questions, and of an adapter only for a Pong, which the standby gives under the same name. Nodes reported
only the keys that their peers compare.

**Fix.** One `RollCall` serves all three. An adapter says whether it passes orders, which it need not while the day is closed. A first adapter that
stands by calls its standby, which passes on its answers. Letting it listen instead would have given gateways two processes of one name. Nodes also
report the other keys that their role reads, outside the handshake, whose 2 KiB they could overflow.

**Test.** `Standby.ARollCallTellsItFromItsAdapterAndSeesTheVenueGo`, `RollCall`, `SomeNodes.EachIsToBeRestartedForTheKeysThatItReads`, `Sites`.

**Cost.** `status` exits with 3 if a venue shuts before the day is closed. An edit inside a venue file is not listed as waiting for a restart.
