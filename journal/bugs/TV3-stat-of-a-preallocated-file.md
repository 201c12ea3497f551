# TV3. `fstat` of a preallocated file took time in proportion to its size, since HL1's fix

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A node that wrote 128 MB page by page, and asked for the metadata after each, took 14 s in place of 0.2 s. Reading into a large mapping was ten times slower too.

**Cause.** Every written page was looked up among the reserved ranges. And after a call that stored into a mapping, all pages stored so far were checked for space.

**Fix.** Only the pages between reserved ranges are counted, as before HL1, and only the call's own pages are checked.

**Test.** None of its own, since it would have to measure time. The program `punched-hole` of `on_linux` checks the count.
