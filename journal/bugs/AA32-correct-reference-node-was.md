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
