# AC5. With tabs, indenting a function changed the id of its panic

Status: fixed

**Found by** a tester of a team's first week.

**How it showed.** A listed panic was new after one more tab.

**Cause.** A site had a column less its line's indentation, so it depended on how both were counted.

**Fix.** A site has a token's number in place of a column. See [the design](../sites-from-tokens.md).

What is left is [GV3](GV3-tabs-in-generic-code.md).

**Test.** `a_formatter_changes_no_site`.
