# AB20. A second bug of one check is folded beneath the first

Status: fixed

**Found by** a reader of the commits and the design journal, a model.

**How it showed.** With one bug in every run, a second bug of its check was shown as a variant, without its message.

**Cause.** A group was folded if it never came first, even where no run had given it the chance.

**Fix.** It is folded only if a second bug would always have come later with a chance of at most 5%. So a single run, or a night that is all red, folds no variant, and one bug can lead with more groups.

**Test.** `a_group_is_folded_while_it_has_only_come_after_another_new_failure_of_its_check`. It failed without the fix.

**It left** BN5, whose fix deleted this rule and its test.
