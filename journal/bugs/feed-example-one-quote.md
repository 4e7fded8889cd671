# One odd quote ended the feed example, and with it all trading

**Found by** an outside test.

**How it showed.** A deep option was quoted under its intrinsic value, as they often are. The example exited, and the firm stopped for want of prices.

**Cause.** It took any refused row for a fatal error.

**Fix.** It names a bad row and plays on. It exits only if no row could be played.

**Test.** `test_the_example_feed_names_a_bad_row_and_plays_on` in `tests/own_parts/installed_test.py`.

**Cost.** The instrument keeps its earlier price, and only standard error says so.
