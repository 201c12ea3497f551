# TE3. `view --out /dev/stdout` replaced the file that stdout was appended to

Status: fixed

Found by a tester of the fixes to workers.

## How it showed

A job's log lost everything before and after the page.

## Cause

The fix of U7 follows links, and renamed a new file over the one behind this link.

## Fix

A link to the process's own stdout or stderr is written through that descriptor.

## Test

`output_to_a_link_to_stdout_is_added_to_the_file_behind_it`.
