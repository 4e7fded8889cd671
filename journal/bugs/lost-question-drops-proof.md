# One lost message still hid a true deficit for 100 ms

**Found by** the simulator, in 1 of 8,000 seeds, once it judged `missed_deficit` with messages being lost. It had turned loss off for that check since [the first such bug](lost-question-ends-deficit.md).

**How it showed.** An account in deficit was shown as sound, and its orders got `recalled` for `deficit`, until the leader's next question was answered. The deficit then began anew, with a new alert,
and so did any wait for a bad print before its orders are cancelled. Nothing was approved meanwhile.

**Cause.** A ruling on no answer replaced the standing proof.

**Fix.** A ruling that lacks an exchange's answer and finds nothing leaves the proof as it is, until the last whole one is a second old. The simulator keeps its losses on while it judges deficits.

**Test.** `AbsentExchange.ADeficitOutlastsAFewLostQuestionsButNotAnOutage`.

**Cost.** When an exchange goes away, an account whose deficit ends just then may be blocked for up to a second, where it would have been refused.
