# M8. A sweep executed another build than the one that it checked

Status: fixed

Found by the tester of unchecked promises.

## How it showed

A build with a bug was replaced by a sound one while the local cluster started. The sweep exited 0, and named the first build.

## Cause

The file was read again for the submission, and its new digest replaced the one that had been checked.

## Fix

The bytes that are submitted must have the checked digest. Otherwise the command says that the build was replaced, and exits 1, as
`run` does. It costs one more hash of the build.

## Test

`a_build_that_is_replaced_after_its_check_is_not_submitted`. It races the cluster's start, so on a very slow machine it may check
only that the right build ran.
