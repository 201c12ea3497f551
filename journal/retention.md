# Which sweeps a ledger keeps

## The problem

The ledger kept the last 1,000 ended sweeps, for up to 30 days. A hundred pull requests at once make 1,000 sweeps a matter of hours, and in
a trial 1,100 tiny ones deleted a night within a minute of its end ([XE1](bugs/XE1-small-sweeps-expire-a-night.md)).

## Options

These were weighed by reading, and only the last was built.

| Option | Outcome |
| --- | --- |
| A larger default for `keep_sweeps` | `cluster init` wrote 1000 into every file, and backups carry it, so no existing cluster would gain |
| Ignore `keep_sweeps` only when it is 1000 | An operator who wants 1000 could not say so, and one who raised it to save nights would still lose them |
| Count by submitter's key | One team's pull requests would still delete its own night |
| Delete the oldest when the disk is low | It is the same loss with another trigger. Refusing a new sweep loses nothing, and its submitter is told |
| **Expire by age alone, with a new setting for a count** | Chosen. `keep_sweeps` is still read, so that old files load, and gets a warning |

## What the count had hidden

With at most 1,000 sweeps it was cheap to read them all, and that was done at each submission: once by the leader to find the open ones, and
once by every coordinator to find the expired. A month can now hold 100,000. So format 4 gives each sweep a small row in one of two ordered
lists, and both questions read only their answers. An older ledger gets its lists from the first collection of garbage that a new leader
logs, so all coordinators build them at the same entry. A seeded test compares the lists' answers with the old scan's, across that moment.

A log entry of format 3 still deletes by its own `keep_sweeps`, since another coordinator may have applied it already.
