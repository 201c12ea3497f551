# N6. A search's attempt showed a wait other events than its repeat

Status: fixed

Found by a tester.

## How it showed

A scenario that iterated over a `HashSet` from `agreed` was `diverged` under `exhaustive`, in 9 of 10 seeds.

## Cause

A wait is shown more than its condition needs, so that it can report the nearest miss. In a search it was not, because the search took whatever a
monitor is shown to matter. Each value that is decoded advances the keys of later maps.

## Fix

A wait is shown the same in every attempt. A search keeps a second table of subscribers, by what can really matter to each, and other runs do not pay
for it.

## Test

`an_attempt_shows_a_wait_the_same_events_as_its_repeat` in `tests/exhaustive/verdicts.rs` of `seedbed`. It was written with the fix, and not seen to
fail without it.
