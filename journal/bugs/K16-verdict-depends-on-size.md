# K16. A verdict depended on its size

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** A divergence among events of 2 MiB wrote a file that `replay` refused, and was `inconclusive` in a sweep. So was a pass with 40,000
named checks.

**Cause.** A divergence's entries were bounded in number, and not in bytes. A pass kept every name, and a verdict may have 1 MiB.

**Fix.** A divergence cuts each text and value at 8 KiB, and puts the hash of the whole in place of the rest, so entries that differ still do. A
worker leaves out counts of checks that do not fit.

A pass whose `sometimes` alone took more than 1 MiB was still `inconclusive` in a sweep. Each decides whether the sweep is green, so none can be left out, and a
higher limit would only move the line. A build now calls those that do not fit by their ids, which take 11 bytes, and reports match them by id. A run with more than
50,000 fails, with the reason, under every command. The cost is that so large a run may show an unmet one by its id alone, and that a build of 0.2.0 must be compiled again.

**Test.** `a_divergence_among_huge_events_has_a_small_file_that_shows_it` and `a_run_with_a_great_many_sometimes_has_one_verdict_under_run_and_sweep`. The case of the manual's list was wrong before and is right now.
