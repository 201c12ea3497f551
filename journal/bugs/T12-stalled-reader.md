# T12. A command whose reader had stalled ignored SIGTERM

Status: fixed

Found by the tester of the clients.

## How it showed

`wait --json` into a pipe that nobody read went on waiting after SIGTERM, and wrote no reports.

## Cause

The task that polled for the signal was the one that blocked in the write.

## Fix

A thread of its own listens for the signal. Writes to stdout and stderr wait for room with `poll`, and give up 3 s after that
signal. Without a signal they still wait, so a slow reader loses nothing. It costs three more system calls for each line.

## Test

`a_command_whose_reader_has_stalled_still_reports_when_it_is_terminated`, for `sweep` and `run`, with both streams on the stalled
pipe.
