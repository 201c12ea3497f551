# RD4. With shared records, a crash leaves about 400 bytes behind for each record that the node held

Status: open

**How it shows.** A node that holds a thousand new records at each of 80 crashes needs more than 24 MiB, and passes without the crashes. It takes many thousands of distinct records to matter.

**Cause.** A node's clone counts in the `Bytes` of the simulator's original, and a crash drops nothing. So the values outlast the original.

**What a fix needs.** Either copies of the values in the node, which `enr` has no way to make, or a list of each boot's clones.

**Case.** `tests/open-bugs/records/held-at-a-crash.sh`.

## What is left

Found in 0.4.0 by a reader of the project's journal of bugs and its manual.

Memory grows with a run's length, and with crashes under shared records.

- **Class:** No answer
- **Trigger:** Long runs
- **Fix tried, or shown impossible:** Partly
- **Left to try:** Spill decisions; list each boot's clones
- **Evidence:** Read
