# W5. An audit stayed for ever with a stuck worker

Status: fixed

Found by the tester of dispatch and workers.

## How it showed

One of two workers stayed connected and never started a job. Its audits were never copied to the idle one.

## Cause

No copy was placed while a better worker existed, and the holder counted as one.

## Fix

A job's holders do not count. Across machines the copy must not hide an audit that hangs ([G3](G3-audit-dies-elsewhere.md)), so
one on the author's machine waits for twice the wall limit. To keep that wait rare, a worker whose cache has not answered for 30 s
gives its jobs back, and is benched.

## Test

`an_audit_with_a_stuck_worker_gets_a_second_copy` and `a_cache_that_hangs_fails_its_builds_until_it_answers`.
