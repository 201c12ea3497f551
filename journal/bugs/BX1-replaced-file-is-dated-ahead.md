# BX1. A file that `write_file` replaced was dated up to a second ahead, and a second more for each further write

Status: fixed

**Found by** a tester of the fixes, a model. BP7's fix caused it. Class: wrong pass.

**How it showed.** A correct node's `modified.elapsed().unwrap()` panicked. One that waits for a file to settle never read the damaged one, and passed.

**Cause.** A replaced file was made newer in whole seconds too, to satisfy a test that wrote twice within a second and compared seconds. Linux would have failed that test.

**Fix.** The file has the node's calendar. Only one that has that very time already gets a nanosecond more, since a scenario often writes in the instant in which the node has looked. The older test now lets a second pass.

**Test.** `crashes::a_file_that_is_replaced_again_and_again_is_never_dated_ahead`, which failed without the fix. The case was run again, and passes.
