# Inquiries got stale replies, or none

**Found by** an outside test.

**How it showed.** An inquiry gave the state at the one before. With 32,768 replies left over, FIX orders from before a
restart were never settled, and inquiries stayed unknown.

**Cause.** Each asking fetched the last reply and ordered the next, which nobody might collect. A full table dropped its
lowest key, which was often the reply that was wanted. FIX asked about each order once in a round of all.

**Fix.** A reply belongs to an open question and is given once; the table drops what was asked longest ago. FIX asks
about a few hundred legs at a time, until they are answered.

**Test.** `tests/lookup/replies_test.cpp`.

**Cost.** Following orders from before a restart takes up to 512 questions every 10 ms on the check's thread. Not
measured.
