# GV3. In generic code that is indented with tabs and has no line tables, indenting can change a panic's id

Status: open

**Found by** a developer, a model, who ran AC5's case again. It has been wrong since BF7's fix. Class: wrong failure.

**How it showed.** An `unwrap()` in a library's tab-indented code was listed, and was new after one more tab. Near the start of its line, such a panic had no site, and could not be listed.

**Cause.** The compiler counts a tab as four columns only while it has the file's text. In code that another crate instantiates or inlines, it counts one: one `a.unwrap()` behind three tabs is at column 15 in a plain function, and at 6 in a generic one. The location does not say which.

**Fix.** If no token begins at the column by the usual count, and one does by the other, that token names the site, with a mark. Without the mark, two panics of one line could get one id.

If a token begins there by both counts, the stack decides, since line tables always count in bytes.

**What is left.** Without line tables, or where the optimiser has merged two calls, the usual count is taken, and the id changes with the indentation. An id can also differ between profiles that inline differently, because of the mark.
Both make a listed panic red. Dropping the mark was rejected by argument: a panic that was misread and one that was not could then share an id.

**Test.** `a_place_whose_tabs_were_counted_as_one_column_has_a_name…`, which was not run without the fix, and `tabs_do_not_move_a_panic_in_another_crates_generic_code`, which failed without the stack's part. The first case now passes, and so does AC5's.
Expected to fail: `tests/open-bugs/ids/tabs-in-generic-code.sh`, which now takes the line tables away.
