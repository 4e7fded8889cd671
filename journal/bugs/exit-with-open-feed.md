# A program that exited with a feed or a gateway open could crash

**Found by** an outside test, twice.

**How it showed.** 16 of 150 short Python programs that opened a feed and ended died of a segmentation fault. After a first fix, 33 of 400 still did,
if they reached the cluster over TLS and had used Python's `ssl` first.

**Cause.** One of our threads was in a call to etcd, or in a TLS handshake, while `exit` tore OpenSSL down. `OPENSSL_INIT_NO_ATEXIT` does nothing once
the program has started OpenSSL, so giving it earlier can't be the whole fix.

**Fix.** `exit` waits for each use of OpenSSL or the HTTP library, and no other begins. The handler for TLS streams is registered as the library is loaded.
So it runs before OpenSSL's own, and after the destructors of the program's globals, which can still close a gateway in good order. None of 400 crashes.

`OPENSSL_atexit` was considered. OpenSSL already refuses calls when it runs those handlers, so a handshake that is under way would fail halfway.

**Test.** `ExitGate.NoLibraryIsTornDownWhileAThreadUsesIt`, `ExitGate.NoHandshakeRunsIntoTheEndOfOpenSsl`.

**Cost.** An exit can take up to 3 s longer while etcd hangs. Each TLS read or write has two more atomic operations.
