# XA2. A scenario whose conditions have become easier can pass for a fix

Status: limit

**How it shows.** `check("it is right", sum == 3)` becomes `check("it is right", true)`. The check is judged at the same time, and holds. So it is with a pattern that matches less, a longer deadline for `after_each`, a shorter `lasting`
and a link that loses less.

**What was tried.** Release 0.3.0 kept a transcript of what the nodes said, and doubted a pass in which they said the same. That made true fixes stale ([TW5](TW5-check-in-a-branch.md)), and any edit of a node defeated it
([TO2](TO2-shortened-before-a-wait.md)). A digest of the test's source was considered and not built: see [rediscovery](../rediscovery.md).

**Why no fix is possible.** A condition is the user's code, and seedbed sees only its result. A corrected check and a gutted one are the same edit. The deadlines and the links could be recorded one by one, as a wait's deadline is. That has not been done.
