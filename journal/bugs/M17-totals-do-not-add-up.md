# M17. The page's totals counted a run twice

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** One passing run whose audit differed was shown as "pass 1" and "diverged 1".

**Cause.** The mismatches were added to `diverged` and taken from nothing.

**Fix.** The page moves each such run from its verdict to `diverged`. Beyond the first 100 mismatches their runs are not at hand, and are taken from
the passes first. The headline keeps both counts, and says "in audits".

**Test.** `the_totals_of_the_page_add_up_although_audits_differ`.
