# BA12. In an ordinary project `seedbed::share!` spared no call

Status: fixed

Found by a tester of the simulator's core.

## How it showed

A project that depends only on seedbed took as long with sharing as without, and got no warning. Hashes were right.

## Cause

Without its `std` feature, foldhash keeps its counter in a static. The seal writes that back during a rehearsal, which took it for
a lock that is never free. This workspace has the feature through other crates.

## Fix

seedbed asks for the feature, so users have the configuration that is tested. In a project that lacked it, maps have other orders,
so seeds have other logs.

## Test

`.ci/optimised` checks that a project outside the workspace gets the feature.
