# NV5. One drawn value excuses the later values of its field, if the node jitters a timer

Status: fixed

**Found by** a tester, a model. Class: false green.

**How it showed.** A node set a jittered timer and emitted a random number, and at each later tick a 7. The new build drew once more, and emitted a 0 at each tick. That gave exit status 0.

**Cause.** A salt moves the timer, so the later values were never reached, and one that varied was enough.

**Fix.** In [the new comparison](../twin-runs-need-evidence.md#draws) every single place must be seen to vary.

**Test.** `a_drawn_value_excuses_none_that_no_salt_reaches`, which fails on the old comparison.

**Cost.** A harmless further draw needs an entry if its value comes after a jittered timer.
