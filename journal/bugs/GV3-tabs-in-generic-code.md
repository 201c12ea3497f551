# GV3. In generic code that is indented with tabs and has no line tables, indenting can change a panic's id

Status: limit

**Found by** a developer, a model, who ran AC5's case again. It has been wrong since BF7's fix. Class: wrong failure.

**How it showed.** An `unwrap()` in a library's tab-indented code was listed, and was new after one more tab. Near the start of its line, such a panic had no site, and could not be listed.

**Cause.** The compiler counts a tab as four columns only while it has the file's text. In code that another crate instantiates or inlines, it counts one: one `a.unwrap()` behind three tabs is at column 15 in a plain function, and at 6 in a generic one. The location does not say which.

**Fix.** If a token begins at the column by only one count, it names the site, so the id is the same however the code was inlined. If one begins there by each count, the stack decides, since line tables always count in bytes.
Where the stack has no column, the site is [shared](../an-id-names-a-symptom.md), and is the whole statement. A wide entry for that covers the panic at every indentation and in every profile.

**What is left.** Without line tables, or where the optimiser has merged two calls, indenting can turn a site into a shared one. Its plain entry then goes red once, and the report says what to write.
Nothing in the process says which count the compiler used. Taking the usual count, as 0.5.0 did, changed the id with each indentation. Ignoring the column on every line with tabs was not built: nearly every statement has two tokens that can panic, so all such code would need `wide`.

**Test.** `a_place_has_its_tokens_name_however_its_tabs_were_counted`, `a_place_that_may_be_either_of_two_tokens_is_shared_unless_the_stack_tells`, `tabs_do_not_move_a_panic_in_another_crates_generic_code`, and the generated cases of `symptoms.rs`.
Expected to fail: `tests/open-bugs/ids/tabs-in-generic-code.sh`.
