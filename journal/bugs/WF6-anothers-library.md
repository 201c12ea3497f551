# WF6. A program ran with another program's library

Status: fixed

**Found by** packing two releases into one image, each with its own `$ORIGIN/../lib/libv.so`. Both ran the first, so a bug in the second could pass.

**Cause.** Libraries go to `/lib` by name, and the first one kept the place.

**Fix.** Two different libraries of one name fail the build, unless the image itself puts a file there.
