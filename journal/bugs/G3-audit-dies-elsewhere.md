# G3. An audit that died on the other machine was repeated on the run's own

Status: fixed

Found by the tester of suspected losses.

## How it showed

A run passed on one machine, and hung or ran out of memory on the other. Its audit then matched on the first, no attempt was
listed, and the sweep was green.

## Cause

Placement avoided the worker where a job had died as much as the author's worker. An audit's tries were counted only in the
leader's memory.

## Fix

Distance from the author now outranks earlier deaths. An audit's unfinished attempts are listed in the ledger, with tries of their
own. If it died on another machine and only the author's is left, a match there is saved as abandoned, so the sweep exits 106.

The fix of W5 would have reopened this: a hanging audit is a straggler, and its second copy would match beside its author. So that
copy waits for twice the wall limit.

A match on a third machine still counts, with the death listed, just as a run that dies once and then passes is a pass.

## Test

`an_audit_that_dies_on_the_other_machine_is_not_given_to_its_author` and
`an_audit_that_died_elsewhere_is_listed_and_no_match_beside_its_author_makes_up_for_it`.

## Afterwards

A tester noticed by reading that a new leader waits 0.5 s for workers that may take 1 s to call again, so an audit could go to its author's
machine for want of another. It now waits 5 s after an election, and after the last worker of a machine is lost. On one machine that delays audits
by 5 s after each election. The test is `an_audit_waits_for_a_machine_that_is_reconnecting`.

The dispatcher's model had no limit on an audit's tries, and relied on the author taking over an audit that always died. It now abandons one
after three, as the leader does.
