# JG4: an executable's private mapping missed later changes to its file

Status: fixed

It was a copy made at the call. A program that truncated a mapped file went on reading the old bytes, and passed, where Linux raises `SIGBUS`. No release had this.

Before the program runs on, its mappings now follow the file's writes, truncation and growth. Refusing such changes would have failed a sound program that appends to a
mapped log. A page stops following while it differs from the file. On Linux any store ends that for good, which POSIX leaves open.
