# AA32. The correct reference node was red in all three whole nights. None has run since the fixes, and QL3's isolated group can still form

Status: open

Found in 0.4.0 by a reader of the project's journal of bugs and its manual. Its class is model-labelled.

- **Class:** Wrong failure
- **Trigger:** Plain use
- **Fix tried, or shown impossible:** Each case was fixed
- **Left to try:** Run the night
- **Evidence:** Read

No fix has been tried yet.

On a2cb95d7, the first four fiftieths of each table of the night passed on a local cluster, untuned: 4,800 runs of 60,000. The rest has not run.

With the fixes of BN4, FR2, FR3 and BQ2 to BQ4, these fresh runs passed: 8,000 of the default mix, 400 of 50 to 90 nodes, and 200 hostile ones of 50 to 149. Those fixes change what each seed gives,
so a night of an earlier commit says nothing of them.

Just before the fix of BU5, three fiftieths passed, which is 3,600 runs. That night was then stopped, so no whole one has run. [BU5](BU5-lists-of-five-forms.md) has since changed what most seeds give.
After it, 1,100 fresh runs of the default mix passed, and the 3,150 of [K36](K36-too-few-runs.md).
