# AC6. Moving a helper behind a `*`, or sorting imports, turned fixed regressions red

Status: fixed

**Found by** a tester of a team's first week.

**How it showed.** "Its scenario's source has been edited".

**Cause.** A helper had another hash if a `*` imported it, and a local `use` was hashed in its written order.

**Fix.** Imports are hashed as a set, and lints and visibility not at all. A helper has another hash only while nothing brings it into the scenario's sight, so pointing the `*` at a namesake, even in another crate, is still an edit.

**Test.** `tidying_is_no_edit_but_another_crates_namesake_is`.
