# RC2. A night that is interrupted while polishing has green reports

Status: fixed

**How it shows.** After a signal that follows the last verdict, `report.json` has status 0, and `compare` passes the night. The JUnit file of `run` is green too.

**Cause.** A known group counted as unpolished only if its polishing gave an error.

**Fix.** A command that ends with an error or such a signal leaves its known groups unpolished.

**Test.** `a_night_that_is_interrupted_while_polishing_has_no_green_report`.
