# N9. The printed log has entries that never happened

Status: fixed

Found by a tester of the simulator's core.

## How it showed

A wait read a value as the wrong type. `seedbed log` then printed a send twice, and more entries than it said that the log had.

## Cause

The position of the log is moved back while a new check reads old events, and the panic skipped the line that moved it forward again.

## Fix

A guard restores it when it is dropped. The error also pointed at a line of seedbed's own. A `published` condition now names the line at which the
scenario made it.

## Test

`late_checks::a_panic_while_a_check_reads_old_events_repeats_no_entry` in `seedbed-sim`.
