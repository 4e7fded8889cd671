# A host that allowed only AES-256 shut out binary clients

**Found by:** reading the code against OpenSSL's manual.

**How it showed:** `up` and `status` were well, and every `Client` got "handshake failure". Also, a certificate from an authority with the trusted name but another key was reported as "invalid padding".

**Cause:** A shared key works only with a cipher of its hash. Clients and nodes chose that cipher, but a gateway's server took its list from `openssl.cnf`. And an error's reason was read from the earliest error, whichever library had raised it.

**Fix:** A server allows the key's cipher to a caller that offers a key. Certificates keep the host's list. The reason is taken from TLS's own error.

**Test:** `TlsStream.ServesAKeyOnAHostThatAllowsOnlyAnotherCipher` and `TlsStream.BlamesTheCertificateIfItsAuthorityHasTheTrustedNameButAnotherKey`.
