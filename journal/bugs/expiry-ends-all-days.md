# Expiries closed the firm for good

**Found by.** An outside test.

**How it showed.** Imports just under 32 MiB were accepted. After 20,000 options had expired, every `open-day`, `load`
and `correct` was refused.

**Cause.** A place that is given back counts for more bytes, and the limit was checked even for a change that adds
nothing.

**Fix.** Only a change that lists something is held to it.

**Test.** `Commanding.ADayOpensThoughTheImportsHaveOutgrownTheirLimit`.

**Cost.** None known.
