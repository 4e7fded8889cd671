# Files that were misread in silence

## The problem

The reader skipped every column and file that it didn't know, and rounded prices. A short that was marked in a `side`
column loaded as a long. Two stocks with blank sectors offset each other. `Positions.csv` left a firm with no positions,
and a price of 0.0000004 became zero, with no margin.

## Columns

| Option | Fault |
| --- | --- |
| Refuse the names known to matter | `L/S`, `Währung` and `price_unit` get through, and there is no end to them. |
| Refuse every other column | Nearly every export has a name or an ISIN in it. |
| Skip only what is known to be harmless | A harmless column with an odd name is refused, until it gets a `#`. |

We took the third, as its mistakes are loud. A date or a currency is harmless only while all rows agree.

## Clusters that exist

Their files are pinned by a digest and their journals rest on the old reading, so neither can change. Recording which
reading a cluster uses looked right, but a new host has no such record, and would read the same files another way without
a sign. So the new rules only ever refuse: what passes them reads the same by the old ones. They apply at a founding, an
import and a replay, and nodes load without them. That is why a `side` must agree with the sign, and can't supply it.

## Prices

A seventh decimal is refused. `0.30000000000000004` is not, since it lies within 1e-13 of its size from a price that
fits. That allows for a double's 15 digits, less two for a spreadsheet's arithmetic. Equity is still rounded: nothing multiplies it.
