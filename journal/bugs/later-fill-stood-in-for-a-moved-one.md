# A fill was told again in place of one whose pack was moved

**Found by** a review.

**How it showed.** A program followed an order that had filled 3 lots and then 2, and had heard of neither. The first was in packs that had been moved away. It was told of 2, 2 and 1, all at the second's price.

**Cause.** Fills are matched by counting lots from the first. With 3 missing, the second always looked unheard until the count was made up.

**Fix.** The order waits until the packs are back, as a FIX order does. No other copy has the missing fill's price.

**Test.** `Following.NoFillIsToldInPlaceOfAnEarlierOneWhosePackIsGone`.

**Cost.** Its later fills and its end wait too.
