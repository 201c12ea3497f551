# WF4. An upgrade kept files of the old image

Status: fixed

**Found by** reading, after an upgrade, a file that only the old image had, and one that was empty in it.

**Cause.** Installing an image only added files, and took an empty one for the node's own.

**Fix.** The old image's unchanged files are removed first, and an empty one counts among them. Its directories stay.
