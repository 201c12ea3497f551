# JG1: a program that was replaced with an older file was not packed again

Status: fixed

Cargo runs a build script again only for a file that is newer than the build, and `tar`, `cp -p` and `dpkg` keep a program's own time. So the old program was
tested, and passed. No release had this.

The sources are now compared by their digests. See [the decision](../executables.md#images).
