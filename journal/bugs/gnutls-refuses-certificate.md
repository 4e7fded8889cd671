# GnuTLS refused the certificate of a host that is an address

**Found by:** an outside test of the name constraints.

**How it showed:** With `host = "10.9.0.1"`, wget did not trust the console, though curl did.

**Cause:** The certificate had no DNS name, so GnuTLS checked its common name against the authority's new
constraints.

**Fix:** Every certificate also names `headroom.invalid`, which the authority permits and no site can have.

**Test:** `test_a_host_that_is_an_address_has_a_permitted_name_too` in `tests/tls/machines_test.py`.

**Cost:** None.
