# AD1. A program behind a symbolic link gets other libraries

Status: fixed

**Found by** a tester with public bug reports.

**How it showed.** A program that finds its library through `$ORIGIN` was packed with an installed one of the same name, with no warning.

**Cause.** The loader was asked about the path as written, and took `$ORIGIN` from the link's folder. At a real start it uses the resolved path.

**Fix.** A program's path is resolved first. A library's is not, since `dlopen` does not resolve it either.

**Test.** `a_program_behind_a_link_brings_the_libraries_beside_its_file`, which failed without the fix.
