# XA2. A scenario whose conditions have become easier can pass for a fix

Status: limit

**How it shows.** `check("it is right", sum == 3)` becomes `check("it is right", true)`. The check is judged at the same time, and holds. So it is with a pattern that matches less, a longer deadline for `after_each`, a shorter `lasting`
and a link that loses less.

**What was tried.** Release 0.3.0 kept a transcript of what the nodes said, and doubted a pass in which they said the same. That made true fixes stale ([TW5](TW5-check-in-a-branch.md)), and any edit of a node defeated it
([TO2](TO2-shortened-before-a-wait.md)).

**What is fixed.** Each of those edits is stale now, since the scenario must have [the same source and make the same calls](../rediscovery.md#the-same-test).

**Why the rest cannot be.** A closure, a monitor or a command's contents can still change unseen through a parameter, another crate, an item that a node uses too or one that only a macro's body names. A true fix arrives in just those ways, and seedbed sees only a condition's result.
