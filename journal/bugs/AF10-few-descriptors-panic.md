# AF10. A low limit on processes or descriptors gave the status of a build that does not compile

Status: fixed

Found by a tester of bad input and large sizes.

## How it showed

The command panicked, and exited 101. `git bisect` takes that for a bad commit.

## Cause

The standard library and tokio panic if they get no thread or descriptor, and 101 is the status of any panic.

## Fix

Any panic of the command gives status 1, or under `--bisect` the one that ends the search. That covers the places that nobody has
listed too. The panic's message names the cause. The error for a build that does not answer mentions these limits.

## Test

`a_lack_of_descriptors_is_not_taken_for_a_build_that_does_not_compile`.
