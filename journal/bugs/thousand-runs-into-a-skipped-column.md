# A thousand ran into a skipped column

**Found by** a review.

**How it showed.** Under `account,symbol,quantity,market_value`, the row `A,ACME,1,600` was one share.

**Cause.** A row may leave out its last fields, so its width was right. Only a column of free text was checked for the rest of a number.

**Fix.** Such a row is refused before any skipped column, if other rows of the file are short, or if all look alike. Otherwise a shifted row is the wider one, and was refused already.
The first try also refused `1,100,150` under `multiplier,#lot_size,price`, as an outside test showed. A row that fills a later column which is read has not shifted, and no thousand begins with 0.

**Test.** `Table.AThousandThatRunsIntoASkippedColumnIsRefused`.

**Cost.** In such a file, one share that is worth 600 is written `1.0,600`. A row among others that all fill their last field still reads as two numbers.
