# AP6. The viewer draws a delayed datagram as undisturbed

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** The arrow of a delayed datagram was not amber, as the legend says.

**Cause.** A delay or a hold is a row of its own, and only the send and the arrival were asked.

**Fix.** The arrow asks those rows too. It costs nothing.

**Test.** The browser test "a delayed datagram is amber, and a one-way partition's wall differs". It failed without the fix.
