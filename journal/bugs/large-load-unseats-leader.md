# A large load unseated leaders

**Found by** an outside test.

**How it showed.** A load of 600,000 volatilities, beside an adapter, changed the leader up to four times.

**Cause.** A profile showed two. Each of the adapter's questions was answered with every changed contract, 43 MB, ten times a second. And options that came in no order of underlying had a family each, so each part of the load took a step for every option.

**Fix.** A view has at most 65,536 contracts, and beyond that the adapter fetches the edition in parts, as gateways do. Equal families are joined once they have grown by a share of the table. That alone left three changes of leader.

**Test.** `ManyStocks.HaveTooManyOptionsForOneView` and `Revised.OptionsInNoOrderOfUnderlyingShareTheirFamilies`. The adapter's side was tried only on real processes.

**Cost.** A new day still takes one short step for each option in one turn, and the adapter takes the whole edition in at once.

**What is left.** A profile of that load shows about 50 ms of the leader's CPU for each part, so a host with four times more work than cores can still unseat it. Joining families is under a tenth of
that, copying as much, and the feeds' scales a twentieth. Nothing else stands out, and several steps walk all the options, so smaller parts would not bound the turn. That needs editions that name only what they change.
