# XI2. Known failures were counted in two ways

Status: fixed

**Found by** reading reports in a browser, as a new user would.

A report's totals set known failures apart, while its table of scenarios and the terminal counted them as failed, as in "PASS … 24 failed". Every count for people now sets them apart, and a known failure's page says that it is known. JSON is unchanged: there `fail` includes `known`.

**Test.** The command's test of a known list, in `known.rs`, and `truth.test.mjs`.
