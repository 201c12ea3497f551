# AA22. A second copy's new failure was dropped if a known one had its words

Status: fixed

Found by a reader of the journal, and shown by a tester of suspected losses and holes.

## How it showed

A run had two known panics. On one machine the second was at another site, in the same words. That machine's copy came second, and
the sweep exited 0.

## Cause

Later failures were compared by check and cause, and second verdicts only by the log up to the first failure.

## Fix

A verdict carries the digest of the whole attempt, which covers its log and every failure's circumstances. Second verdicts, early
audits and alarms are compared by it. A later failure also carries its site, for an attempt that never ends. A failed run's
verdict grows by about 45 bytes.

The report's other half was that a run which dies on one machine and passes on another is green. That is what the brief asks for:
an attempt that did not finish is listed and requeued, and the pass is that of an attempt which did. One machine with bad memory
would otherwise turn correct code red.

## Test

`a_second_copy_that_differs_only_behind_the_first_failure_is_a_mismatch` and
`a_failure_is_not_listed_by_a_twin_at_another_site_or_in_another_attempt`.
