# BF7. In a file indented with tabs, a listed panic excuses another on its line

Status: fixed

**Found by** a tester of ids and of the confirmation of fixes, a model.

**Promise.** "So two places have two ids", and an id stays if you "format the code" (`internals/verdicts.md`).

**How it showed.** `let sum = a[i] + b[i];` stood behind four tabs. The panic of `a[i]` was listed, and that of `b[i]` then exited 0. Both had token 8, where with spaces they have 3 and 7. So changing spaces to tabs changes the id too. Every time.

**Control.** With spaces the second panic gives 100. Release 0.4.0 passes the script, so this came with the fix of AC5.

**Cause.** `lex` (`seedbed-macros/src/sites/tokens.rs`) counts a tab as one column. A panic's `Location` counts it as four: the cause says column 28 in both layouts. `Sources::site` then takes the last token at or before that column.
Wide characters earlier on the line should do the same, which was not tried.

Class: wrong pass. Trigger: `hard_tabs = true`, and a list of known failures.

**Fix.** The table has each token's column both as a panic counts it and as line tables do. A column between two tokens keeps its distance in the site, so no miscount can merge two places. The wrong count came from taking AC5's reported cause on trust.

**Test.** `known::sites::tabs_do_not_move_a_panic_to_another_token`.
