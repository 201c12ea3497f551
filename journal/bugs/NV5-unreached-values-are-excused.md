# NV5. One drawn value excuses the later values of its field, if the node jitters a timer

Status: open

**Found by** a tester, a model. Class: false green. It was in no release.

**How it shows.** A node sets a jittered timer and emits `Num { n: random }`. At each later tick it emits `Num { n: 7 }`. The new build draws once more before the first, and emits `Num { n: 0 }` at each tick. 200 seeds give exit status 0. Without the jitter they give 106, and without the further draw 105.

**Cause.** A salt moves the jittered timer, so the node parts at once in each salted execution. Its later values count as neither varied nor steady, and `Redrawn::is_drawn` needs only one that varied. No lean shows, since a seed votes with its first difference, which is the drawn one.

**The other side.** A harmless further draw always gives 106 if the first drawn value comes after a jittered timer.

**What would fix it.** A salt that begins only at the instant in question. To count each value that was not reached as steady would give 106 for a harmless further draw in most nodes that jitter a timer.

No case: it repeats as described above with two builds of one node, but no script for that has been added to the open bugs.
