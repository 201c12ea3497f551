# W6. Workers that could not execute the build used up a run's tries

Status: fixed

Found by the tester of dispatch and workers.

## How it showed

A cached build had lost its execute bit. Its worker closed every run as inconclusive. Three such workers closed a run while a
sound one was executing it.

## Cause

Any build that did not start was blamed on the run. The cache did not check a file's mode. The third try closed a run whatever
else was under way.

## Fix

The cache fetches a file with the wrong mode again. A file that the worker may not execute, or a glibc that is too old, is the
worker's fault. For any other failure to start, such as a missing library, the worker cannot know, and says `NotStarted`. The
leader blames the build only if it has started nowhere, nobody is still trying it, and it has failed on every worker or on 16.
Never blaming it would make a sweep wait for ever for a library that only its submitter has.

A run stays open while a copy is under way. Without a limit, a stuck worker would keep a run that always dies open for ever. So
each copy that dies makes the next wait four times as long, and three such deaths close the run.

The cost: a sweep whose workers are all at fault now waits, and says so, where it used to end as inconclusive.

## Test

`a_cached_build_that_cannot_be_executed_costs_a_download_and_no_try`,
`a_build_that_starts_on_some_worker_uses_no_try_where_it_does_not`, `a_build_that_starts_nowhere_closes_its_runs` and
`copies_that_die_do_not_use_up_the_tries_of_a_run_that_is_under_way`.
