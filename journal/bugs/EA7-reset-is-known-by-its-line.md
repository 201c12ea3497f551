# EA7. A `reset_connections` that finds nothing passes if another file has one with the same line number

Status: open

**Found by** a tester of the fixes, a model. Class: small.

A gap in HS1's fix (846588e8). The build before it has no such demand, and passes too.

**Promise.** checks.md: "A line with `reset_connections` that finds no connection in any run: Unmet."

**How it showed.** `one.rs:4` resets a real connection, and `two.rs:4` never finds one. The sweep passes. **Control:** without the first, it is unmet.

**Cause.** The demand's name is ``the `reset_connections` in line N finds a connection`` (sim/hazards.rs), with no file. For the same reason the report does not say in which file the line is, and, by reading, the waiver that it suggests (`sometimes_if_reached = ["... in line 196 ..."]`) stops working whenever a line is added above the call, the waiver's own included. So a correct scenario with a precautionary reset, which passed before, has no lasting way to pass.

**Fix.** The demand is named by its statement's site, as a panic is, and the report gives the file and line beside it. The waiver now [works](MC1-advice-does-nothing.md), and outlasts edits of other statements.

A call that no run reaches passed too. That claim is withdrawn: the manual now speaks of a call that is reached. Demanding the others would turn every scenario red that resets only under some parameter.

**Test.** `each_reset_has_a_demand_whose_name_has_no_line_and_whose_advice_has`.

**Left to try.** Demand it as a goal.
