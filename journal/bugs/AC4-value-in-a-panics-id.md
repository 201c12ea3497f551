# AC4. A value that is also a word of the code, such as a node's name, becomes part of a panic's id

Status: fixed

**Found by** a tester of a team's first week.

**How it showed.** `panic!("no challenge for {proof:02x}")` gave 11 groups, such as "no challenge for be", so no list could cover it.

**Cause.** Any opening word without a digit was taken for prose.

**Fix.** A hexadecimal word, or one of mixed case, is a value if the executable lacks it. One of two letters is if the executable lacks it after the words before it. A word that the user wrote out is in the executable, so it still counts.

**Cost.** One search of the executable for each such word.

**What that left.** A value that is a plain word, such as "ada". `panic!("lost {name}")` and a helper's `panic!("lost {what}")` compile alike, and dropping the word would let a listed panic hide another ([AE4](AE4-id-drops-words.md)).

**Second fix.** The user says which it is. A panic also has [an id without words](../an-id-names-a-symptom.md). One entry for that covers every name. The report still shows a group for each.

**Test.** `an_id_without_a_digit_is_a_value_and_a_word_is_not`, `a_sites_id_covers_every_panic_of_its_place_and_a_groups_id_only_its_words`, and the generated cases of `symptoms.rs`.
