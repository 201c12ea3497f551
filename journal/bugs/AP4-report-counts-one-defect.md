# AP4. A report counts one defect as several distinct failures

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** A report said "2 distinct failures" for one defect.

**Cause.** It counted groups, and nothing shows whether two groups are two bugs ([K23](K23-rare-signature.md)).

**Fix.** It says how many groups there are, and that one bug can cause several. It costs nothing.

**Test.** Until BN5 deleted that kind of fold, `a_group_is_folded_while_it_has_only_come_after_another_new_failure_of_its_check` has the words.
