# CI4. Ctrl-C early in a `run` could exit 2 and write no reports

Status: fixed

**Found by** `an_interrupted_command_reports_what_it_did_and_is_not_green`, which failed once under load.

**How it showed.** Among some hundred interruptions of a loaded machine's runs, five said that the program "did not answer as a seedbed
build", or left no reports.

**Cause.** Ctrl-C goes to the whole group, and kills a build that is just starting. Since T12's fix a thread of its own hears the signal, so
that error could arrive first.

**Fix.** After an error, `run` waits up to a second for the signal. A true error in a run is reported that much later.

**Test.** That test, unchanged. It meets this order only now and then. Starting 24 copies of it at once also made one sweep end before its
first verdict, probably because two local clusters chose the same port. That was not confirmed.
