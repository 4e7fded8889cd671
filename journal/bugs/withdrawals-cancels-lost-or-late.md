# The cancels after a withdrawal were lost with the leader, or came with the next day's fall

**Found by** a review, and an outside test.

**How it showed.** Bids without buying power stayed open if the leader was lost just after the withdrawal. An affordable withdrawal at night had a sound bid cancelled when prices fell in the morning.

**Cause.** The call was only in the leader's memory, and it waited for fresh prices.

**Fix.** It is in the books. A withdrawal that leaves buying power makes none, and a closed day's last prices will do to judge one.

**Test.** `Client.ANewLeaderCancelsTheBidsThatAWithdrawalLeftWithoutBuyingPower`, and `AMorningsFallCancelsNothingForAWithdrawalThatFittedAtNight`.

**Cost.** Two records for each such call. A leader that has heard no price at all still judges at the first that it hears.
