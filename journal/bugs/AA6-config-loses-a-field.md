# AA6. A `Config` lost a skipped field, or was misread, in silence

Status: fixed

**Found by** a reader of the project's journal and manual.

**How it showed.** A scenario turned on a broken mode through a `#[serde(skip)]` field, and 20 of 20 runs passed.

**Cause.** A configuration got none of the checks that a command gets.

**Fix.** Every configuration is read back where its node is declared, and must have the same shape. If it has `Debug`, its skipped fields are compared too.

Requiring `Debug` would stop every program without it from compiling, though hardly any skips a field. Generic code cannot ask whether a type has it, so the attribute asks, for the types that the scenario names. The others are [ES1](ES1-config-without-debug.md).

**Test.** `configs.rs` of the canaries. It was not run without the fix; the reader's case showed the bug.
