# TE1. Two fixes undid each other, and SIGTERM to a group killed runs again

Status: fixed

Found by a tester of the fixes to workers.

## How it showed

Three workers that were drained by their group made a sound run inconclusive.

## Cause

The fix of F14 blocked SIGTERM for builds to inherit, and that of H26 cleared a build's whole mask at its start.

## Fix

A build leaves SIGTERM as it finds it. [F14](F14-drain-by-group.md) tells the whole story.

## Test

`sigterm_lets_the_running_job_finish_and_gives_back_the_queued_one`, which now signals once the run has begun.
