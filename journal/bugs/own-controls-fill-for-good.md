# Controls that were turned off kept their places for good

**Found by.** An outside test.

**How it showed.** After 1,024 accounts had had a limit for a while, no other could get one.

**Cause.** An entry was zeroed and never removed.

**Fix.** In a full list a new owner takes the first zeroed entry, and gateways forget its former owner. Earlier releases
refused that command, so their journals replay as before.

**Test.** `Commanding.ControlsThatAreTurnedOffGiveUpTheirPlace`.

**Cost.** A pass over a gateway's accounts and instruments for each such command. Not measured.
