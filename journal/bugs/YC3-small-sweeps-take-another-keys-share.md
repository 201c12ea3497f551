# YC3: A key takes another's share by splitting its work

Status: fixed

**Found by** counting two keys' verdicts on a worker of four slots.

**How it showed.** One key's night got 31 verdicts while the other's 40 small sweeps of the same runs got 105. Submitted as one sweep, those got 44 beside 46.

**Cause.** A small sweep could use every spare slot whatever its key held, and a large one only up to a quarter. The spare slots were handed on for ever, so no
ordinary slot came free to be shared out.

**Fix.** Where a large sweep has to leave a spare slot, another key's small sweeps take it only while they together have fewer attempts than that sweep's key. The
attempts of their own key's large sweeps do not count, so a pull request still passes its own team's night. Letting the large sweep take spare slots up to equality
was not tried, since a second night would then leave none for small sweeps.

**Test.** `a_team_gains_nothing_by_splitting_its_work_into_small_sweeps`.
