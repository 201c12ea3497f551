# TO3. In `never(value.or(event))`, a known wrong value hid a later event with another id

Status: fixed

**Found by** a tester of the fixes, in TI8's.

**How it showed.** A listed bug left a value wrong, and a new one emitted the forbidden event a second later. The night was green.

**Cause.** A violation that still holds must not count again at every event, and TI8's fix asked that of the whole condition. While one half of an `or` stood, nothing from the other was new.

**Fix.** The window keeps what stands for each alternative, at any depth of `or`. A later failure names the nodes of the alternative that is new. An `or` inside a watch or an `and` is still one condition.

**Test.** `a_value_that_stays_wrong_hides_no_other_half_of_an_or` in `seedbed-sim`, which failed before the fix.
