# The adapter took a venue's Logon on trust

**Found by** reading the adapter against FIX 4.4's session rules.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A test system's trade was booked. | Only a gateway read TestMessageIndicator. | The adapter hangs up, unless the session has `test_session`. |
| A trade under FIX.4.2 was lost with nothing held. | It was counted and dropped, and unbroken numbers prove the drop copy complete. | It is taken before the Logout. A Logon of another version is refused. |
| The answer to a reset within a session had no password. | It was written by the acceptor's code. | One function writes every Logon. |
| The session never got in step after a Logon with tag 789. | The adapter waited for a ResendRequest. | It fills that gap. |
| A CollateralReport stopped its account. | Its type was not among those that carry no trade. | It is, with the other messages on collateral and settlement. |

The Logon is checked in the session, ahead of the engine. The session notes resets, and takes the trades behind a low Logon, before the engine has seen it.

Leaving the trade of another version uncounted was the other choice. A venue that resends it as it was would then never get in step.

**Test.** `VenueSession.TakesNothingBehindTheLogonOfAnotherSession`, the four tests around it, and `FalseEnds.AReportOfCollateralIsNoTrade`.

**Cost.** A firm that certifies on a session with that indicator must set `test_session`.
