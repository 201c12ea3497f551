# MB8. Debian's Node.js aborts at boot in the examples' images

Status: fixed

**Found by** a reader of what 0.5.0 assumes of other people's code, a model. Class: small. The failure names the missing file.

**Cause.** It loads some built-in modules from `/usr/share/nodejs`, which was not packed.

**Fix.** The examples pack that folder where it exists, and the manual names it.

**Test.** `node_repeats`, which failed under `tools/newest-system` before the fix.
