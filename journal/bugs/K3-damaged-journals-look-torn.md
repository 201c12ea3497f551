# K3. A lone coordinator silently loses every saved sweep to damaged journals

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** With a zeroed sector in each of its two journals, a lone coordinator started with no warning and had no sweeps.

**Cause.** fjall cuts a journal at the first thing that it cannot read, and our own code took any batch with a zeroed sector for a
torn last write. Neither asked what followed.

**Fix.** There are two checks, both on the log, from which the state can be rebuilt. Every batch of the log is now synced before
the next is written, so a sound batch after a bad one is damage. That is looked for before fjall opens the journal, so the rest is
not cut off.

That cannot see a journal whose end is damaged or gone. So each batch stores its number, and a *receipt* beside the journal gets
that number after the sync. With peers it is not synced, so it may lag after a power cut but never leads. A log with fewer batches
than its receipt is damaged. fjall's own sequence number was no use here, because compactions can take it back.

Each write of the log costs one more small write, with no sync. A disk whose journal was cut short now counts as blank and not as
old, so two of them stall a cluster that used to go on.

At first no coordinator synced the receipt, and this entry called the rest impossible to fix. A second reader showed otherwise: with
the last two sectors damaged and the receipt lost to a power cut, a lone coordinator served without an accepted sweep. It now syncs
the receipt before it answers, so each write of its log takes two syncs in place of one.

**Test.** `a_hole_in_the_journals_is_damage_and_what_follows_it_is_kept` and `journals_that_lose_their_ends_are_damaged`. The
older `a_write_torn_by_a_power_cut_is_not_damage` tore a write that had been acknowledged, which is this very loss. It now also
puts the receipt back to where a power cut during that sync leaves it.
`a_lone_coordinator_syncs_the_receipt_of_a_write_before_it_answers` failed before the second fix.
