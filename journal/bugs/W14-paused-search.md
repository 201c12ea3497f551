# W14. A paused worker uses up a search's tries

Status: fixed

Found by a tester of dispatch and workers.

## How it showed

A search of 2.7 s with a limit of 15 s was `inconclusive` after its worker had been paused three times.

## Cause

The limit was compared with the host's elapsed time.

## Fix

It counts the processor time of the search's own thread, and that of its attempts divided by its cores. On an idle machine that is about what elapses.

## Test

`verdicts::a_search_is_not_charged_for_the_time_in_which_it_does_not_run` in `crates/seedbed/tests/exhaustive`.
