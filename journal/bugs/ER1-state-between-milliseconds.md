# ER1. A `state` that reads the clock is missed if it holds for under a millisecond between two turns

Status: limit

Found by a second reader of the fixes, a model.

AA2's fix tries such a test at each turn and each millisecond. A closure is opaque, so only trying every nanosecond would find them all, at a thousand million calls for each virtual second.

A clock whose comparisons say when their answer changes would not do. A time's number is public, and `elapsed` and a subtraction give a `Duration`, whose comparisons nothing can observe. The case,
`tests/open-bugs/scenarios/brief-state.sh`, is written so. Refusing the clock would fail every correct check of a lease. A `Monitor`'s alarm at the exact time sees such a state.

Class: wrong pass.
