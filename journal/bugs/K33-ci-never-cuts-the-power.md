# K33. CI never cut the power, and only checked that the mutants apply

Status: fixed

Found by a reading of the project's own journal and manual.

## How it showed

It was only read.

## Cause

Power cuts need root, and were left to a manual run. Each mutant takes a compilation.

## Fix

`.ci/faults` cuts the power in one schedule wherever it is root and has loop devices, in a mount namespace of its own, and says so
if it cannot. CI also runs `tests/mutants/expose-seeded`, beside its other steps, which compiles the seven mutants and requires the seeded histories to catch each.

That had seemed too slow. It now optimises little, compiles each mutant incrementally on the last, and tries 200 histories before 2,000 and 20,000. It took 23 minutes of processor time from
nothing, on a busy machine, and 1.3 GB of disk. Five mutants were caught within 200 histories, and the other two within 2,000. `tests/mutants/expose`, which plays three of them as real processes, is still run by hand.

The mutants `no-parking` and `ignored-lease` had been dropped, in the belief that their hangs were gone. Their guards are still there and still
needed, so they are back: of 20,000 histories, 34 catch the first and 63 the second. The second's cancellation by itself is caught only by
`an_audit_is_leased_anew_after_each_of_two_early_results_from_the_authors_machine`.

## Test

`.ci/faults` and `tests/mutants/expose-seeded`.
