# An order that turned up late made the adapter forget the others

**Found by** reading, with `send_before_saving`.

**How it showed.** An adapter and a gateway were lost together, and the venue was back over 3 s after the adapter. Orders that only the adapter had saved were missing from the closed login's list, so their approvals had no record.

**Cause.** A login's last orders age from its latest one. An order that only the venue remembered counted as new when it was adopted.

**Fix.** An adoption ages nothing.

**Test.** `Ahead.OneThatTurnsUpLateMakesTheBooksForgetNoOther`.
