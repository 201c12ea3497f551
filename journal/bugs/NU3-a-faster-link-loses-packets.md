# NU3. A link that got faster lost packets to a queue that was not full

Status: fixed

**Found by** a tester, a model. Class: failure of correct code. It was in no release.

**How it shows.** With 9,000 bytes in a queue of 64,000, a tenfold rate lost every later packet. A link that got slower took too many.

**Cause.** The bytes ahead were the backlog's time at the present rate, but what is queued keeps the rate at which it joined.

**Fix.** A queue remembers each rate until its last packet has passed. A node's kernel still knows only one rate, so each turn tells it the bound that leaves the true room.

**Test.** `a_queue_holds_as_many_bytes_when_its_rate_changes`.
