# AF5. One long name of a check stopped a whole cluster

Status: fixed

Found by a tester of bad input and large sizes.

## How it showed

A check's name had 72 MB. Each worker that ran it sent an alarm that exceeded the limit on messages, in every session, and after
every restart.

## Cause

Only the leader cut an alarm's names, once it had received them.

## Fix

The worker cuts them too, with the same function, for new alarms and for those that it finds on its disk. It costs nothing.

## Test

`an_alarm_fits_a_message_however_long_its_checks_name_is`.
