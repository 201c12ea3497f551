# K33. CI never cut the power, and only checked that the mutants apply

Status: open

Found by a reading of the project's own journal and manual.

## How it showed

It was only read.

## Cause

Power cuts need root, and were left to a manual run. Each mutant takes a compilation.

## Fix

`.ci/faults` cuts the power in one schedule wherever it is root and has loop devices, in a mount namespace of its own, and says so
if it cannot. That part is fixed. CI still does not compile the five mutants, since each takes a build of the fleet's tests.
`tests/mutants/expose-seeded` does.

The mutants `no-parking` and `ignored-lease` went with the two hangs that exposed them. A tester pointed out that the lines which they
removed are still there, so only the dispatcher's own tests now cover those.

## Test

`.ci/faults`.
