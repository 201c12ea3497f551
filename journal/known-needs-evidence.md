# "Known" needs evidence

A list of known failures made a result green whenever every failure was on it. Three cases showed a pass against evidence that seedbed already held.

| Case | Release 0.3.0 | Now |
| --- | --- | --- |
| A new bug takes a known group from 281 of 400 runs to 377 | `compare` says that chance does not explain it, and then `PASS` | 106 |
| A listed wait ends all 20 runs, before a check that would fail | `PASS` | 106 |
| The new night exited 107 in an audit | `compare` gives `PASS` | 106 |

An entry now excuses a failure, and never missing evidence.

## The end of a scenario

Some run must pass or reach the scenario's end. A search counts if one of its attempts does; it used to call itself whole regardless.

| Counting by | Why, or why not |
| --- | --- |
| Scenario | A table of 10 nodes would vouch for one of 500 whose every run misses its first wait |
| Table | One seed that is pinned for its known failure would be 106 for ever, beside a table with the same settings that finishes |
| Scenario and settings | Chosen. A range is one setting |
| A least share of the runs | Any figure would be arbitrary. The report prints the share, and `compare` sees it grow |

A known failure in a scenario's last statement ends every run and hides nothing, but a run cannot show that. So the entry says it, with `ends_run = true`. It is on
the entry and not the scenario, so that an earlier known failure which comes to end every run is still 106. All 16 runs of `suites/sigp-discv5.toml` reach their end, and it needs no such entry.

## Growth

Growth is 106 and not 100, since an edit may only have made the old bug likelier. Each scenario is tested by itself and then all together: 10 to 60 of 100 runs
vanishes beside 5,000 of 10,000. Scenarios that only one night ran are left out.

The old bar of 3.3 standard errors gives one false alarm in 2,000 tests, which is one night in 70 for 30 groups. The bar is now √(3.3² + 2 ln *k*) for *k* tests,
or 4.2 for 30. `compare` prints the growth that would have cleared it: 11% of the runs for a group of 281 in 400, and none for a group that every run has.

## The nights themselves

The new night's status alone is not enough, since 100 outranks 106. So `report.json` also records unreached ends, unfinished audits, failures without a group and unmet
`sometimes`. An older file cannot say whether a run finished, so as the new night it counts only where some run surely passed.

The old night's 106 or 107 counts only if the new one has groups. Otherwise nothing rests on it, and the night after every repair would be in doubt.

What is left is inherent: [K22](bugs/K22-alike-bugs.md) and [K23](bugs/K23-rare-signature.md).
