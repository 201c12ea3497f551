# K30: Elections, memory and slow followers at a million verdicts were never explained

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** Earlier measurements saw five elections with no fault, a leader of 2 GiB under full audit, and followers that
applied nothing for 25 to 38 s.

**Cause.** Not known. Each has a likely cause, which was fixed then; see `full-links.md`, `fleet-histories.md` and
`retirement.md`.

**Fix.** Nothing was tried. They need 15,000 runs a second on machines that do nothing else, and on one busy machine an election
would prove nothing.

**Test.** None.
