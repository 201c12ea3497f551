# M30. A refused value was blamed on the wrong table

Status: fixed

Found by the tester of unchecked promises.

## How it showed

A suite's only table had a matrix of three values, and the error for the third named "table 3".

## Cause

Each combination was counted as a table.

## Fix

The fix of [W9](W9-matrix-takes-audits.md) gave a suite its tables' ranges of runs, and the error uses them.

## Test

`a_refused_value_in_a_matrix_is_blamed_on_its_own_table`.
