# Leads that testers of 0.5.0 left

The testers were models. None of these has a case.

| Area | Seen | Not tried |
| --- | --- | --- |
| Simulator | Followed up as GH6, GH7 and BP12 | TCP that is released inside a search, `SO_SNDBUF`, TCP's staged calls under pauses and kills |
| Hosting | Followed up as GH1 to GH4, and BP13 | The fixes of BA8, AK1, AK2, AK5 to AK7 and BH7 |
| Fleet | `--stop-after` is green if the last result is a known failure. A killed backup leaves a hidden file | The fixes of BK1 to BK7, UG5, AG9 and AB12. Lossy links and quotas |
| Verdicts and kit | A card's HTML may not name the limit that a run exceeded | Large sweeps with known failures, and what shrinking them all costs. The fixes of BJ8 to BJ10, ER3, ER4 and K50 |
