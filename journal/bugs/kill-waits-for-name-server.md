# A silent name server held up a kill for 91 s

**Found by:** reading the code against resolv.conf(5) and getaddrinfo(3).

**How it showed:** With the first of two name servers silent, a kill on 21 nodes took 91 s, and a gateway made 77 look-ups before it listened. A venue's second address was never tried. A `Client` did not start if one name was gone, and never found a replaced gateway. Each node also looked up every node every 5 s.

**Cause:** Each caller made blocking look-ups of its own, one for each node, and kept the first address.

**Fix:** `runtime/host_names` serves the whole process. Each name is looked up on its own thread, when it is about to be called. A loop waits for the first answer and 200 ms for the rest, and takes later ones as they come. The last addresses stand through a failure, and a call that comes to nothing passes on to the next. The periodic look-ups, the locator's and the venue line's thread are deleted. The same kill takes 6 s, which is one look-up.

**Left:** A new process keeps no addresses from an earlier one, so with every name server silent it reaches only numeric hosts and those in `/etc/hosts`. Making the authority's certificate waits for all names, side by side.

**Test:** `tests/host_names`.
