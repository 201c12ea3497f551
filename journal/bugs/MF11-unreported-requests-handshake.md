# MF11. A node was blamed for its answer to a request that its peer had not reported

Status: fixed

**Found by** a tester, a model. Class: wrong failure, in about one of 750 small runs of a node that reports answers and not its lookups' requests.

**Cause.** A commanded request's handshake and a lookup's request left at one instant, and the second was challenged. The kit matched challenges by instant, so it took the next handshake to carry the first request.

**Fix.** Only a request's first handshake is inferred.

**Test.** `a_handshake_for_an_unreported_request`, among the reference node's variants, has the tester's seed, which failed before the fix.
