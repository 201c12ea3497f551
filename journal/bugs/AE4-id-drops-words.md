# AE4. Panics of one helper shared an id if their words looked like a place

Status: fixed

**Found by** a reviewer of the design.

**How it showed.** "number of peers is too low" was listed, and hid "number of votes exceeds the quorum".

**Cause.** The id parsed the finished cause, and dropped any part that began like a place.

**Fix.** The build digests the words apart from the place, and the id no longer reads the cause. Words after a stock opening, and later lines of a literal, count too. See [the design](../sites-from-tokens.md).

**Cost.** Every id with a site changes once.

**Test.** `no_words_of_a_user_are_lost_from_an_id_whatever_they_resemble`.
