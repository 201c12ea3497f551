# AB18. If `npm ci` failed, nine tests were ignored and CI was green

Status: fixed

Found by a reader of the commits.

## How it showed

It was only read.

## Cause

The build script of `examples/interop` lets a developer without Node.js test the rest, and CI got the same leave.

## Fix

`.ci/run` sets `CI_NEEDS_NPM`, with which that script fails instead. It costs nothing.

## Test

None in CI, since the change is to CI itself. The script was run by hand with an `npm` that fails, with and without the variable.
