# A program that exited with a feed or a gateway open could crash

**Found by** an outside test.

**How it showed.** 16 of 150 short Python programs that opened a feed and ended died of a segmentation fault.

**Cause.** The directory's thread was in a call to etcd while `exit` tore OpenSSL down.

**Fix.** `exit` waits for such a call, and no other begins. OpenSSL's own exit handler is left out where the library is the first to use it.

**Test.** `ExitGate.NoLibraryIsTornDownWhileAThreadUsesIt`.

**Cost.** An exit can take up to 3 s longer while etcd hangs.
