# MF11. A node was blamed for its answer to a request that its peer had not reported

Status: fixed

**Found by** a tester, a model. Class: wrong failure, in about one of 750 small runs of a node that reports answers and not its lookups' requests.

**Cause.** A commanded request's handshake and a lookup's request left at one instant, and the second was challenged. The kit matched challenges by instant, so it took the next handshake to carry the first request.

**Fix.** Only a request's first handshake is inferred, and only if nothing else left for that peer at the instant of its first sending. The first half alone left the tester's second seed red.

**Test.** `a_handshake_for_an_unreported_request` and `a_handshake_for_an_earlier_unreported_request`, among the reference node's variants, have the two seeds, which failed before the fix.
