# Of two certificates, only the last one read was reported

**Found by** an outside test.

**How it showed.** An adapter's order session had a certificate with five days left, and its drop copy one with a year. The metric gave the year, so no alert fired.

**Cause.** The process kept one end, and each certificate overwrote it.

**Fix.** It keeps the end of each certificate for as long as that is in use, and reports the soonest.

**Test.** `TlsStream.KnowsTheSoonestEndOfTheCertificatesInUse`.

**Cost.** None.
