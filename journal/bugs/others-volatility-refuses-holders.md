# One option's quotes refused the holders of others

**Found by** an outside test.

**How it showed** While a shard's word was late, a put's volatility swung between 0.3 and 3. Six of ten orders of an account that held only calls were
refused.

**Cause** A gateway knew only each account's vega in all, and charged it for the largest change of any volatility.

**Fix** A sheet lists the account's options. The gateway marks each option that takes a step of over 2%, and sums the smaller steps apart. An account
that holds no marked option is charged for that sum alone. Once the word is `blind_max` late the old bound holds, as a sheet may lack the newest
option.

**Test** `SwingingOption` in `tests/simulation`.

**Cost** A sheet has 4 more bytes for each option. An account with over 192 is treated as before. The check reads the list only where it would have
refused. Speed was not measured.
