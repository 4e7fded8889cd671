# A bust found no fill, as another order's trade had its key

**Found by** game 475,202 of the seeded venue.

**How it showed.** A fill came nameless, and was then given to its order. Its bust came under the order's next OrderID, and stayed held.

**Cause.** Such a bust finds its fill by a key of ExecID and order. Those of three letters can collide, and a fill got no key that a later trade had.

**Fix.** It takes its place among that key's trades, whose orders are compared anyway.

**Test.** `ModelVenue.ABustUnderANewOrderIdFindsAFillThatCameNameless`.

**Cost.** None.
