# GV3. In generic code that is indented with tabs, indenting can change a panic's id

Status: open

**Found by** a developer, a model, who ran AC5's case again. It has been wrong since BF7's fix. Class: wrong failure.

**How it showed.** An `unwrap()` in a library's tab-indented code was listed, and was new after one more tab. Near the start of its line, such a panic had no site, and could not be listed.

**Cause.** The compiler counts a tab as four columns only while it has the file's text. In code that another crate instantiates or inlines, it counts one: one `a.unwrap()` behind three tabs is at column 15 in a plain function, and at 6 in a generic one. The location does not say which.

**Fix.** If no token begins at the column by the usual count, and one does by the other, that token names the site, with a mark. Without the mark, two panics of one line could get one id.

**What is left.** If a token happens to begin there by the usual count too, it is taken, and the id changes with the indentation. An id can also differ between profiles that inline differently. AC5's case is such a coincidence, and is still wrong. Both make a listed panic red, and neither hides one. Line tables could decide where a build has them, which has not been tried.

**Test.** `a_place_whose_tabs_were_counted_as_one_column_has_a_name…`, which was not run without the fix. Expected to fail: `tests/open-bugs/ids/tabs-in-generic-code.sh`.
