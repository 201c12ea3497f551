# ER5. An image's build script does not run again for a new file at the top of its package

Status: fixed

Found by a second reader of the fixes, a model. It was only read.

AL2's fix has cargo watch the entries that the package's directory has at the time. A new one is noticed with the first edit of an
old one. That matters only to a script that looks for its sources by a pattern.

Class: wrong pass.

**Fix.** Cargo can watch a directory only with all that is below it, which includes the build. So the watched entries are listed with the image's sources, and any other is a change. `seedbed` then builds again. The cost is that `cargo test` fails once, naming the new file, even if no script reads that.

**Test.** `a_file_that_is_replaced_with_an_older_one_is_packed_again`, in the command's tests. Its new steps were not run without the fix. The bug had no case.
