# JI4. Wrapping a statement's lines renames its site

Status: open

**Found by** a tester, who renamed a wait's variable. Its id stayed until `cargo fmt` broke the line, and then the listed failure was red.

**Cause.** A site is a digest of lines, and a column. Layout would stop counting only if the table named tokens.

**Test.** Expected to fail: `tests/open-bugs/ids/wrapped-statement.sh`.
