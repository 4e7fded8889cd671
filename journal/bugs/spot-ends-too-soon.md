# A blind spot can end before its gateway has caught up

**Open.** It was found on paper and in a Spin model. No seed or test shows it.

**Cause.** The word may go out up to the settled place because a late gateway has a blind spot. That spot ends once the gateway has reported to within `price_grace` of the present, which may be short of that place.
If the gateway then stalls again just as another is cut off, the second can approve for up to 15 ms beyond `blind_max`.

**The fix** is `has_caught_up` in [the trial of late gateways](../../experiments/late_gateway_window.patch), with `spec/late.pml`. It makes spots last longer, and its cost in stops has not been measured apart.
