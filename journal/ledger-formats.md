# Letting the ledger's records grow

## The problem

Rows, commands and messages were positional postcard, so none could gain a field. We needed two at once: an alarm in a run's row,
and a list of audited runs in a sweep.

## Reading old bytes in place

Rewriting every row at the first start would need room for a second copy, and a migration that survives a crash at any point. We
rewrite nothing instead. Every record of format 1 begins with a number in postcard's shortest form, so none begins with `80 00`, an
overlong zero. New records have that prefix and then named fields. Old ones are read through frozen types. One kind of row begins with
a digest, so it could not be told apart in this way, and stays positional.

Names cost something. For a sweep of 10,000 two-node runs on a busy machine, a lone coordinator used 3.43 and 3.39 s of processor time
before, and 3.96 and 3.77 s with named fields in both its records and its messages.

## Old commands keep their meaning

Mismatches now count after a sweep has ended. We nearly made that a plain change to `Save` and `Audit`. But one coordinator may have
applied an entry under the old release while another applies it under the new, and their ledgers would then differ for good. So those
two commands, when read from format 1, are wrapped in `WhileOpen`.

## A failure that was seen

The leader used to remember a worker's alarm in memory, and only while that worker held the job. An attempt that then ran out of memory,
a lost worker or a new leader each let the next try pass. Putting the failed check in the report of the unfinished attempt would cover
only the first of these. So the alarm is a command of its own, and the state machine refuses a later pass. That costs one more write for
each failing run. A finding is still lost if its worker and the leader both die before the alarm has reached a quorum.

An audit's alarm does not prevent a pass. The run would end as `inconclusive`, when what we know is that two attempts differed. It turns
the pass into a mismatch instead.
