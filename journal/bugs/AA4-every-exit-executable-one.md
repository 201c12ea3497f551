# AA4. An executable's exit has an unknown site if it is silent or its stack cannot be followed, so it cannot be listed

Status: fixed

Found in 0.4.0 by a reader of the project's journal of bugs and its manual, a model. It is no wrong pass, since no list hides such an exit. The trigger is plain use.

**Fixed.** An exit after a complaint has the site of its stack, its status and [its last words](BJ5-assertions-share-a-group.md). The test is `an_abort_or_an_exit_has_the_id_of_its_stack_and_its_last_words`, which was not run without the fix.

**What that left.** Every silent return from `main` has one stack, so a site would let one listed exit hide another. Go's stacks, and those of stripped interpreters, are not followed. Their last words alone have not been tried, and BQ5 and BQ6 show how such an id lets one exit hide another.

**Second fix.** Such an exit is listed with [`wide = true`](../an-id-names-a-symptom.md), by which the user accepts that it covers the others. The test is the one of [TL5](TL5-ids-are-still-shared.md). A silent exit of a C program was also tried once: red without `wide`, and green with it.

The silent stack alone was weighed again, and not built. With `-O2`, GCC gives two silent calls of `exit(1)` in one function one instruction, so listing one would hide the other. There was no time to follow Go's stacks.
