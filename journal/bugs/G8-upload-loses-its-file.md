# G8. A sweep never ended if another with the same large trace was deleted

Status: fixed

Found by the tester of suspected losses.

## How it showed

An old sweep was deleted while the leader stored the same file for a new one. The new sweep stayed at 0 of 1 until the next
election.

## Cause

The ledger skipped a chunk that it had, and the deletion then freed it. The leader dropped the refused verdict's job. A waiting
early audit counted as work, so the sweep was never read again.

## Fix

The upload begins again when a chunk or the file is missing, up to three times. A waiting audit no longer counts as work, so any
other refusal costs only a rerun.

## Test

`an_upload_begins_again_if_a_deleted_sweep_takes_its_file_along`.
