# TS9. Refused arguments left the last green `junit.xml`

Status: fixed

**Found by** a tester of the clients and connectors.

**How it showed.** `run --seeds 100.. --out DIR`, as from an unset shell variable, exited 2 and left the reports of the command before. A
misspelt parameter removed them.

**Cause.** The parser exits before the folder is cleared.

**Fix.** When it refuses `run`, `sweep` or `wait`, the reports in the folder that follows `--out` are removed. The words are read by hand,
since the parser stops at its first error. Artifacts stay, so a slip of the keyboard loses no failure.

**Test.** `a_command_whose_arguments_are_refused_leaves_no_earlier_report`. The tester's script was wrong before and is right now.
