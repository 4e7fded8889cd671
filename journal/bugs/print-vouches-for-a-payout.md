# A bad print vouched for the price of a delisting

**Found by** a review.

**How it showed** A stock at 100 printed 60 at the close. `delist --price 60` paid its holders out with no CHECK line.

**Cause** A delisting, correction, move or exercise was compared with the feed's last figures, in doubt or not.

**Fix** They are compared with the figures from before a lone jump.

**Test** `Closes.OptionsExpireAtAJumpOnceItIsConfirmed`.

**Cost** For `gain_wait` after a real jump, such a command at the new price may need `--confirm`.
