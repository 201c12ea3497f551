# TS4. With a large static, each shared call cost 270 µs, since K13's fix

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** 100 nodes with a table of 256 KiB and 2,000 calls each were `inconclusive`, against 0.2 s unshared.

**Cause.** Before every real call, the hook listed every changed word of the statics.

**Fix.** The tracked words are sorted into pristine and changed once in a turn. A call then looks only at those that are still pristine, and at the lines that nobody has changed yet, which every
turn compares anyway. A large static that other boots have filled and this one has not is still read for each real call.

**Test.** None of its own, since the static would slow every other test of its build. The tester's case is right.
