# S6. A second long outage cancels the time to recover from the first

Status: fixed

Found by a tester of scenarios and searches.

## How it showed

A node that needed half of the promised time to recover failed 50 of 1,000 runs, each of which had a later outage.

## Cause

Only the latest outage was remembered.

## Fix

There is no time to recover any more, and no long outage unless the scenario asks: see [S5](S5-long-outages.md). The tester's patch, which kept the
later of the two times, would have stretched more deadlines, and so made [K8](K8-deadline-stretched.md) worse.

## Test

`races::no_outage_is_long_unless_the_scenario_asks` in `seedbed-sim`.
