# JI4. Wrapping a statement's lines renamed its site

Status: fixed

**Found by** a tester.

**How it showed.** A listed failure was red after `cargo fmt` broke its line.

**Cause.** A site was a digest of lines, and a column.

**Fix.** It is a digest of the statement's tokens, and a token's number. Nothing more passes: the whole statement counts where a part did. See [the design](../sites-from-tokens.md).

**Cost.** The table in the build has four bytes for each token and 13 for each line, where it had five for each line.

**Test.** `a_formatter_changes_no_site`.
