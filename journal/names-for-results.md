# Names for how a run ended

A design review found six types for how a run ended, and one of their names, `Outcome`, was also the result of a scenario's function.

## Could any be merged?

We expected to merge two or three, and merged none. Each pair that looks alike differs in a way that the code relies on.

| Pair | Why they stay apart |
| --- | --- |
| `Conclusion` and `End` | One attempt cannot diverge, and a run with a rejected parameter has no trace |
| `End` and `Outcome` | The second is the first without its data. Coordinators store it by position, and reports count it without opening traces |
| `Verdict` and `Trace` | A verdict holds processor time and memory. A trace must have the same bytes on every machine |

So they were renamed. `Outcome` became `RunOutcome`, `End` became `Evidence`, and `Judged` became `JudgedRun`. That leaves `Ending` and
`Conclusion` for attempts alone. The format crate's first paragraph relates them. Stored names are unchanged, so the field
`Trace::evidence` is still written as `end`.

## Tests of the second format

When the format changed, the samples test went from comparing bytes to checking a round trip, because a version 1 file is now written
back as version 2. That left nothing to notice a change in what version 2 writes, such as a renamed field. There are now version 2
samples, which must be written back byte for byte.

## A tuned piece that went

The tally merged a run's coverage by walking two maps side by side. It now looks each name up. On a busy 32-core machine, the `million`
benchmark took 5.4 to 7.2 s in three runs, against 4.4 and 4.7 s in two runs with the old merge. That is at most 3 µs more for each
verdict, or about 0.1 s for a night of 40,000 runs.
