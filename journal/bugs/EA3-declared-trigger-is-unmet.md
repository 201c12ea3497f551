# EA3. Declaring the trigger of an `after_each` with a computed name makes a correct scenario fail as unmet

Status: fixed

**Found by** a tester of the fixes, a model. Class: wrong failure.

**New with 846588e8.** It passed before.

**Promise.** checks.md: a trigger is demanded as ``the trigger of `NAME` ``, and `sometimes = [..]` declares a name that the attribute cannot read. That was the only way to demand a computed trigger before GS1's fix.

**How it showed.** `#[seedbed::scenario(sometimes = ["the trigger of `answers 1`"])]` with `sim.after_each(&format!("answers {n}"), ..)`. Every run reaches and meets the trigger, yet the sweep exits 100 with ``any `after_each` with a computed name`` unmet.

**Control.** Without the declaration it passes.

**Cause.** `meet_if_undeclared` meets COMPUTED_TRIGGER only for a name that is not yet in the coverage, and a declared one is. For `sometimes`, a declaration waives COMPUTED_SOMETIMES (seedbed-macros/src/lib.rs:163); nothing does so for COMPUTED_TRIGGER.

**Fix.** Naming any trigger in either option waives the demand for a computed one.

**Test.** `halts::a_computed_trigger_can_be_declared` in the canaries. It was not run without the fix. The tester's case is right now.
