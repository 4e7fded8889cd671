# Seeded games of misprints that still fail

**Found by** 18,327 new seeds of `MisprintGames`, at `1825efe`. Of those, 27 failed. They are still open.

| How it showed | Seeds | At `602d57c` |
| --- | --- | --- |
| An order that fits is blocked. | 6504, 6608, 8759, 10737, 11480, 12236, 15180 | They fail too. |
| An order passes beyond the true room. | 6855 (by 4), 14142 | They fail too. |
| The same, under the `together` model, during a print of under one scan range. | 6381 (by 128), 13585 (by 357) | They pass. |
| The same, but only if a passive bid for a stock or future counts at the market and not at its own price. | 1479, 4043, 4762, 5539, 7266, 7670, 8258, 11060, 11508, 12299, 13488, 13758, 13860, 15582, 16085, 18366 | Its game counted such a bid at its own price. |

**Cause.** None is traced. A game draws its orders from the answers so far, so a seed that passed before may only have taken another path. A regression is not ruled out.

In seed 1479 a future prints 14.13 and is truly at 19.67. A bid near the print is charged at 14.13, and the game counts it at 19.67. It could not lose that much by filling at its limit, so the last row may be the game's fault.

**Fix.** None yet.

**Test.** Those seeds, with `HEADROOM_FIRST_SEED` and `HEADROOM_SEEDS=1`. None is pinned as an expected failure.

**Cost.** None.
