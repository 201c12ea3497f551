# ER1. A `state` that reads the clock is missed if it holds for under a millisecond between two turns

Status: open

Found by a second reader of the fixes, a model. It was only read.

AA2's fix tries such a test at each turn and each millisecond. A closure is opaque, so only trying every nanosecond would find
them all. What is left to try is a clock whose comparisons say when their answer changes.

Class: wrong pass.
