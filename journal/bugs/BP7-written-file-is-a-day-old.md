# BP7. `write_file` dates its file a day before the run, so a node that looks at the time never reads it

Status: fixed

**Found by** a tester of hosted nodes, a model. Class: wrong pass.

**How it showed.** A node that reloads a file when it gets newer never saw the damaged one, and passed.

**Cause.** Every installation had the time that suits a `Setup` before the first boot.

**Fix.** `write_file` and `set_up` stamp the file and the directories that they change with the node's calendar. Making a replaced file newer in whole seconds too caused [BX1](BX1-replaced-file-is-dated-ahead.md).

**Test.** `crashes::a_file_that_the_scenario_writes_has_the_time_of_that`. It failed without the fix. The first case now passes.
