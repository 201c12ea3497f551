# TI4. `--adapt` confirms a fix when a timer's length changed, or when its restart now hits another node

Status: fixed

**Found by** a tester of the simulator's core.

**How it showed.** Among 50 nodes, 4 of 16 schedules passed once a save began 200 ms sooner, 5 of 16 once a timeout went from 500 to 650 ms, and 9 of 16 once the scenario started one more node first.

**Cause.** A step at a plain time and a latency always take effect, wherever they now fall. The search moved steps only later, at random, and only if the scenario allowed any workload. Nothing compared the nodes' names.

**Fix.** A race opens at one of a node's inputs. So the search runs the schedule without each of its last eight faults, and then tries that fault just after each input that its node, or the failure's, had. Rare sorts of input go first, and then the nearest. It moves an
arrival, a step, a step with all later ones, or the end of an outage. It has 400,000 events, which a true fix pays in full if its nodes have many inputs. Strategies of the user's own, and `exhaustive`, are left out, since they may limit the times of faults.

Calling a schedule stale if its fault falls between other inputs was rejected on paper: most true fixes add or remove a timer, and every fresh failure would be stale too.

A schedule with decisions is stale if one of its nodes' names now has another number.

**Test.** `edits::a_race_that_a_timer_has_moved_is_found_where_it_is_now` and `edits::a_scenario_with_less_time_or_other_numbers_confirms_no_fix`. The tests were not run without the fix. The tester's scripts were wrong before it, and are right now.
