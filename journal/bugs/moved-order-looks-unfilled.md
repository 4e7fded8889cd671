# A look-up missed the fill of a moved account's order

**Fixed.** Seed 700000074 failed as `wrong_look_up`: an ended gateway's order had filled one lot, and the look-up answered none.

The gateway had started after the move, so the look-up read only the receiver's journal. But the exchange had yet to switch, and the fill was among the events that the giver passed on. Look-ups now count those too.
