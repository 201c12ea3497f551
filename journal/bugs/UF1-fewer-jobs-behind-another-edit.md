# UF1. Fewer jobs counted as a fix behind another edit, or when more nodes shared them

Status: fixed

**Found by** a tester of the fixes of UD1 and UD2, which caused three of its four cases. No release told them from a fix.

**How it showed.** A node panics at its fourth job. `--adapt` passed with three jobs if an earlier command had moved to another node's number, with six jobs dealt to two nodes, and with commands wrapped as `Client(Job)` and `Client(Go)`.

**Cause.** Only the kind of the first action that differed was counted, over all nodes together, and a kind was one word.

**Fix.** Once the scenario is the first to differ, every action up to the new end is counted. The counts are by node and sorted, so numbers still do not matter. A kind has the names of variants up to the first number or text. So a true fix that ends a run sooner and spares the scenario a command is stale if the scenario was edited too.

**Test.** `fewer_actions_are_seen_behind_another_edit_and_when_more_nodes_share_them` and `a_commands_kind_has_its_variants_and_none_of_its_values`. They were not run without the fix. The tester's four wrong passes are stale now, and the cases of UD1 and UD2 are still right.
