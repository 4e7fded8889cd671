# Prices in 128ths were refused

**Found by** a review.

**How it showed.** A Treasury's price, such as 119.9921875, could not be given.

**Cause.** A 128th has seven decimals and a 256th eight, but every stored price has six.

**Fix.** From 1 up, [the nearest millionth stands for the 256th](../trail.md#treasury-prices), and a FIX venue gets all of its decimals.

**Test.** `Table.A256thIsReadAsItsNearestMillionth`, `FixOrdinary.Every256thReachesTheVenueAndComesBackExactly`.

**Cost.** No stored format changed for it. FIX and the command line refuse such a millionth as a price of its own.
