# TT3. A later failure with a very long name made a sound run `diverged`

Status: fixed

**Found by** the tester who checked clients' records, in TK1's fix.

**How it showed.** A run whose second failure had a name of 9,000 bytes exited 107 under `sweep`, even with no audits. With 8,000 bytes it
exited 100.

**Cause.** TK1's alarm hashed the whole check and cause, and was compared with the verdict's, which are cut at 8 KiB.

**Fix.** The alarm hashes them as they are stored. Hashing a short prefix of both was the other way, and would have taken two long causes
for one.

**Test.** `a_later_failure_raises_the_alarm_and_an_audit_looks_for_it`, whose window has a name of 12,000 bytes.
It fails with the fix undone.
