# NA6. After a rebuild during a sweep, a failing run got no unshrunk file

Status: fixed

**Found by** a tester of the fleet's fixes, a model.

**How it showed.** The build's file was replaced after the submission, a check failed, and the command was stopped. It exited 100 with no artifact and no warning. It was never released.

**Cause.** The client executed the failing run on the submitted file, and gave up in silence at the first error.

**Fix.** It executes the copy beside the artifacts, which comes from the cluster if need be, and which is now kept as soon as a run is failing. An error gives a warning, and the next check is still tried.

**Test.** `a_sweep_keeps_an_unshrunk_failure_although_its_build_has_been_compiled_again`, which was seen to fail without the fix.
