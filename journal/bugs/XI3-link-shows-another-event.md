# XI3. A link silently showed another event

Status: fixed

**Found by** reading reports in a browser, as a new user would.

Whatever a link named and the page lacked took its default, and the address was rewritten. A position in the original schedule was even looked up in the shrunk one. The page now says what it lacks, gives the command for a fuller page, and keeps the address.

**Test.** `truth.test.mjs`: "a link to …".
