# Many very large accounts failed exports and loads

**Found by.** An outside test.

**How it showed.** With 64 accounts of 45,000 positions, `export positions` said that the shard did not answer.

**Cause.** The tool asked for 64 accounts at once. The answer outgrew a message, and valuing them outlasted the tool's
patience.

**Fix.** A shard ends an answer at 262,144 positions. The tool asks for the rest, and sizes each question by the last
answer.

**Test.** `Commanding.AnAnswerAboutLargeAccountsComesInParts`.

**Cost.** A few more round trips for a tool's first accounts.
