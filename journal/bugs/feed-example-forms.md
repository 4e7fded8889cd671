# The feed example refused files that `load` reads

**Found by** an outside test.

**How it showed.** It would not play price files in the forms that spreadsheets save.

**Cause.** It had its own reader, Python's `csv`, and wanted exact column names on the first line.

**Fix.** It uses `headroom.read_prices`, which is the reader of the other data files.

**Test.** `test_the_example_feed_names_a_bad_row_and_plays_on` in `tests/own_parts/installed_test.py` has a title line, semicolons and a decimal
comma.

**Cost.** The C interface gained `headroom_price_file_*`. Speed was not measured.
