# NW5. A node whose downtime is longer than `settling` fails `node-rejoins`

Status: open

**Found by** a tester of the small kit, a model. Class: a wrong failure. It was in no release.

**How it shows.** A node exits under `allow_exits` with a downtime of 90 s, and is said not to have come back.

**Cause.** The monitor failed it at `settling` after its exit, though its boot was due.

**So far** only the advice is mended: it asks for a downtime that is shorter than `settling`. The monitor cannot see that a boot is due.
