# K33. CI never cut the power, and only checked that the mutants apply

Status: open

Found by a reading of the project's own journal and manual.

## How it showed

It was only read.

## Cause

Power cuts need root, and were left to a manual run. Each mutant takes a compilation.

## Fix

`.ci/faults` cuts the power in one schedule wherever it is root and has loop devices, in a mount namespace of its own, and says so
if it cannot. That part is fixed. CI still does not compile the seven mutants, since each takes a build of the fleet's tests.
`tests/mutants/expose-seeded` does.

The mutants `no-parking` and `ignored-lease` had been dropped, in the belief that their hangs were gone. Their guards are still there and still
needed, so they are back: of 20,000 histories, 34 catch the first and 63 the second. The second's cancellation by itself is caught only by
`an_audit_is_leased_anew_after_each_of_two_early_results_from_the_authors_machine`.

## Test

`.ci/faults`.
