# AO1. An early audit that had got another log was cancelled, and its sweep was green

Status: fixed

Found by a tester who ran the older cases again.

## How it showed

A deposed leader woke, and cancelled an audit that was repeating its run without sharing. The first execution's log, which
differed from the verdict's, was dropped.

## Cause

The worker held a finished execution back until the optional repeat had ended too. A late audit likewise told of a difference in
that repeat only once it had located it.

## Fix

An early audit's pass is sent and synced like an alarm, before the repeat begins. The ledger compares it with the verdict, but it
never counts as a match. A difference that any audit has seen raises an alarm even if the audit is then cancelled. An early audit
that failed is no longer repeated without sharing, since a late one follows anyway. Each early audit costs one more sync and one
more command.

The first fix told of the log only before the repeat without sharing, and the case stayed wrong. A try also repeats a pass that is
suspect, and held the log back meanwhile. The runner now tells of it at once. A copy of a run that is cancelled in that repeat tells
of its log too.

## Test

`an_early_audit_tells_its_log_before_it_repeats_the_run_without_sharing` and
`an_early_audits_pass_is_compared_even_if_its_report_never_comes`.
