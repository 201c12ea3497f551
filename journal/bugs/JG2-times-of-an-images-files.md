# JG2: every image's files had the same time

Status: fixed

Python found its shipped bytecode stale and wrote it anew, so a power cut tore it and the node died at its next boot. After an upgrade it took a cached module
for that of the new source, and ran the old code. No release had this.

Each image now has a time of its own, and valid bytecode stays valid. A file that the scenario replaces also gets a later time. See [the decision](../executables.md#images).
