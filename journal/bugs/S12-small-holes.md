# S12. Six small holes in the API of scenarios

Status: fixed

Found by a tester.

## How it showed

| Case | What happened | Now |
| --- | --- | --- |
| `spare` with `.first(n)` | It spared all | It panics, which fails the run |
| `agreed` among a node that is yet to be declared | It held without that node | It waits for it |
| No node boots, and a `sometimes` is never reached | The run passed | It fails `checks-complete` |
| `set_longest_fault(Duration::MAX)` | `guided` overflowed | The limit is clamped |
| `choose` from `0..=u64::MAX` | Counting the options overflowed | It chooses among all but the last |
| `view().address` after `map_address` | It gave a form that peers cannot send to | It gives the IPv4 form |

## Cause

They share none.

## Fix

See the table. An assertion in `tests/sim/hazards.rs` expected the mapped form, and now expects the other.

## Test

`spare_refuses_what_it_cannot_do`, `a_choice_can_have_more_options_than_can_be_counted` and `a_sometimes_that_is_only_expected_checks_nothing` in
`tests/sim/kept_promises.rs` of `seedbed-sim`, and those of `hazards.rs` and `confinement.rs`. They were not seen to fail without the fixes.
