# K16. A verdict depended on its size

Status: open

**Found by** a reading of the project's own journal and manual.

**How it showed.** A divergence among events of 2 MiB wrote a file that `replay` refused, and was `inconclusive` in a sweep. So was a pass with 40,000
named checks.

**Cause.** A divergence's entries were bounded in number, and not in bytes. A pass kept every name, and a verdict may have 1 MiB.

**Fix.** A divergence cuts each text and value at 8 KiB, and puts the hash of the whole in place of the rest, so entries that differ still do. A
worker leaves out counts of checks that do not fit.

**Still open:** a pass whose `sometimes` alone take more than 1 MiB, about 30,000 names. Each decides whether the sweep is green, so none can be left
out. Such a run is `inconclusive` in a sweep, with the reason, and passes under `run`. A higher limit would only move the line, and verdicts travel in
pages.

**Test.** `a_divergence_among_huge_events_has_a_small_file_that_shows_it`. The case of the manual's list was wrong before and is right now.
