# Fills took a detour for 10 s after an exchange returned

**Found by** the bench's meter: a fifth to two thirds of a leader's drop batches came through a standby, with no fault given.

**How it showed.** Only as later fills, by one hop, and as more packets.

**Cause.** A leader that hears nothing from an exchange tries its routes in turn, and stayed for 10 s on whichever one it had reached when the exchange answered. The bench starts its exchanges after its ledgers.

**Fix.** If every route has failed, the fault was the exchange's, and the leader goes back to its own link once it hears anything. After a silence of 0.4 to 1.2 s it still can't tell, and keeps the detour.

**Still open.** In eight later runs on separate machines, 180 to 6,500 batches a second still came by a detour. That shorter silence is the likely cause, and was not traced. A leader could ask its own link again while it keeps the detour.

**Tests.** `ShortestWay.AnExchangeThatWasLongAwayIsNotLeftOnADetour`.
