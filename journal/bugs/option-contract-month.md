# An option's month was taken from its last day

**Found by** an outside test.

**How it showed.** On the June bond future, May's call ends on 23 April and June's on 21 May. An order with MaturityMonthYear `202705` rested in June's. A venue was sent the same wrong month.

**Cause.** The reference data had only the last day.

**Fix.** One function gives a contract's month: its `contract_month`, or else that of its last day where no other is possible. That is for an option on a stock, or on the future of that same month.
Where it is unknown, a client must give the day, and a venue is sent only the day. A trade that names another month than the known one is held.

**Test.** `FixOrders.AnOptionsMonthIsNotThatOfItsLastDay`, `Units.AnOptionGoesWithItsOwnMonthOrNone`, `Units.ATradeThatNamesAnotherMonthIsHeld`.

**Cost.** A serial option on an index future, whose month is that of its last day, needs the column too.
