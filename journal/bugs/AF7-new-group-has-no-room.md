# AF7. After 1,000 known groups, a new failure was in no story or summary

Status: fixed

Found by a tester of bad input and large sizes.

## How it showed

The command exited 100, and named no group.

## Cause

Reports kept the first 1,000 groups to arrive, known or not.

## Fix

New groups and known ones each have that limit. A report may be twice as large.

## Test

`known_groups_leave_room_for_a_new_one`.
