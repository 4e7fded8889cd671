# Requests that a client sent just before it closed were dropped

**Found by** an outside test.

**How it showed.** Cancels that the gateway had read were never carried out.

**Cause.** The end of the connection ended the session, whatever its backlog.

**Fix.** The backlog is served first.

**Test.** `Server.ServesWhatAClientSentBeforeItClosed`.

**Cost.** None.
