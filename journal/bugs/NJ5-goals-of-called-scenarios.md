# NJ5. Some goals of a called scenario are not demanded

Status: open

**Found by** a tester, a model. Class: wrong pass, and one wrong failure.

| Way | Now |
| --- | --- |
| The called scenario lists the name under `sometimes` | Fixed. Listed names are in the table of demands |
| A `macro_rules!` wrote the called scenario | Fixed, if its name is the macro's first argument or follows `fn` there |
| A goal after `if cfg!(unix) {} else if let Done { .. } = x` was demanded | Fixed. Only the block of a branch ends a chain of `if`s |
| No run enters the scenario, and it is passed on or called by a helper | Fixed. Paths are [resolved by the language's rules](../finding-sometimes.md#through-helpers) |
| The caller's unreached `format!` has the template of one in the called scenario | Fixed. Each is a demand of its own |
| No run enters it, and only a method call or a macro leads there | A limit. What `x.retry()` means depends on a type, which no attribute is told. Release 0.5.0 took every method of that name, and so [made correct code red](NJ1-variable-named-like-a-scenario.md). List the goal under `sometimes` |

So it is too where a helper has a variable of the scenario's name, or calls it under `cfg`.

**Test.** `the_goals_of_a_scenario_that_is_called_or_entered_are_demanded`, `a_goal_is_demanded_of_the_scenarios_that_run_its_function_and_of_no_other` and `uses::tests`.
The case of the limit is `calls_through_a_method` in `tests/open-bugs`.

**Left to try.** Give a doubt where one mentions a scenario with goals.
