# A FIX order was called absent, though its approval was on record

**Open, and kept from users:** `Backend::saves_names_ahead` is false in every gateway, so each order waits for its ticket's save, as in 0.5.0. It was never released.

**Found by:** `tests/promises`, once in two whole runs with names saved ahead, on an overloaded machine, as `denied_but_live` and `missed_report`.

**How it showed:** An order had its Pending New as the whole cluster was being killed. Its approval was salvaged from the ring, and no exchange had it. The client cancelled it after the restart, and was told `gateway_down` and "the order has ended".

**Cause:** Not traced. That names saved ahead are to blame is inferred, as they changed just this path. A suspect is the cancel of a doubted name, or the note that rejects an unsaved order.

**Test:** None yet. The seeded games of `fix_ahead_game_test.cpp` don't reach it.
