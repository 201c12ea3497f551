# BF9. An `assert_eq!` and a `debug_assert_eq!` in one macro share an id that a list excuses

Status: fixed

**Found by** a tester of ids and of the confirmation of fixes, a model.

**Promise.** The site is unknown in "the body of one of your macros, if it may fail twice in the same words" (`failures.md`). This is what is left of JI3.

**How it showed.** The failure of the macro's `assert_eq!` was listed, and that of its `debug_assert_eq!` on another value then exited 0. Every time.

**Control.** With `assert_eq!` twice, the site is unknown and the run gives 100.

**Cause.** `Macros::expand` (`seedbed-macros/src/sites/macros.rs`) takes ways to fail for different if their names differ. It also lacks `<<` and `>>`, which was only read.

Class: wrong pass. Trigger: two checks in one macro that have different names and the same message.

**Fix.** A `debug_` form counts as its plain one, `assert!` as `panic!`, and a repeated string or shift as failing twice.

**Test.** `a_macros_call_has_a_site_only_while_its_body_cannot_fail_twice_alike`.
