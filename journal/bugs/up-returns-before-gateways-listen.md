# `up` returned before the gateways took clients

**Found by** CI under the thread sanitizer, and by an outside test that sent an order straight after `up`.

**How it showed.** The README's first order got "can't connect", in about one start of four on a busy machine.

**Cause.** `up` asked each gateway's node whether it was ready, and the node starts before the ports are opened. The gap had grown with a new index of ended orders, which is allocated in between.

**Fix.** When it starts a whole cluster, `up` also waits until each gateway that it has started listens for FIX, the last port to open.

**Test.** `Commands.UpReturnsOnlyOnceTheGatewaysTakeClients`.

**Cost.** `up` waits while the FIX sessions are read.
