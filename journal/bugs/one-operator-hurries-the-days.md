# One operator could let options lapse early

**Found by** an outside test.

**How it showed.** With `second_operator`, eight pairs of `close-day` and `open-day` moved the date ten days in 0.4 s.
Short puts lapsed, and room went from 22,886 to 114,122.

**Cause.** Each step was judged alone, and only if it named a date.

**Fix.** An `open-day` that moves the date within eight hours of the last one needs a second operator.

**Test.** `TwoOperators.OneAloneCannotHurryThroughTheDays`.

**Cost.** It rests on the senders' clocks.
