# The cluster's authority could vouch for any site

**Found by:** an outside test.

**How it showed:** `authority.crt` had no name constraints, so a client that trusted it let a holder of the
secret pose as any server.

**Cause:** The extension was left out.

**Fix:** It permits only the cluster's hosts and their addresses, for both kinds of name, and only for
servers. `up` writes it again when those change. Its key stays, so older copies go on working for the hosts
that they name.

**Test:** `Authority.*`.

**Cost:** Clients need a new copy when a gateway or the console gets a new host or address. Copies from an
earlier release stay unlimited until they are replaced.
