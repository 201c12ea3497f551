# Twins on a fleet

A twin follows its run's verdict, and takes two to nine times as long. Testers, who were models, found that the fleet knew nothing of that time:
a result was [dropped](bugs/DI6-a-result-is-dropped-during-its-twin.md) during it, its [memory](bugs/DI2-twins-ignore-the-workers-memory.md) and
[cost](bugs/DI4-twins-take-another-keys-share.md) were not counted, and [one machine](bugs/DJ1-a-sick-machine-spoils-twins.md) had all its tries.
The options that lost were reasoned about, and not built.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Where the twin runs | In its run's lease | A third kind of job would repeat nothing on a retry. But audits, the second kind, touch over 40 files, and a verdict is saved once, with its twin |
| When the verdict's hash is sent | Before the twin, as a note | Only if the job is cancelled, which costs no write. A worker that dies would lose it, and the mismatch would often come after the sweep has exited 0 |
| Whether reports wait for notes, as for alarms | No. The ledger compares the two in either order | A worker with many slots always has a note under way, so its reports would wait until its leases ran out |
| Memory | Twice the largest attempt, and the comparison's caps | A learnt peak. Most runs have equal hashes and hold nothing, so the peak would have faded when several differ at once |
| Who counts a twin's tries | The leader, from the listed attempts | The dispatcher's memory, which each failover would reset |
| Where a twin's cost travels | In the report | In the verdict. One that was not compared stores no time, and those are often the dearest |
