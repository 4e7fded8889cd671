# An export replaced a founding file

**Found by** an outside test.

**How it showed.** After `export positions reference/positions.csv`, most commands were refused and the cluster could not start again.

**Cause.** An export replaced any regular file.

**Fix.** It refuses the founding tables, the cluster file, the secret and the clients' logins, by whatever path they are named.

**Test.** The exports in `tests/operate/records_test.cpp`.

**Cost.** None.
