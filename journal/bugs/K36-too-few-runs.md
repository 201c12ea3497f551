# K36. The correct node has passed too few runs

Status: open

**Found by** a reading of the project's own journal and history.

**How it showed.** By reading. It had passed 3,584 runs, mostly small ones, and a night has 40,000. C1 was then found in 6 of 2,172 runs.

**Cause.** The runs take a quiet machine for hours.

**Fix.** Not done. While the checks were being changed, these fresh runs of the reference node passed, and none failed: 160 with 4 to 29
nodes, 60 of the shape `some_faults,all_alone` with 60 to 179, 64 with NATs, 64 with failing sends, and 64 through the tap. The testers'
cases added about 1,000. The 10,000 runs in a night's proportions, and 200 for each hazard, remain.

**Test.** None can stand for it. CI runs 16 seeds for each hazard, in `examples/larkspur/tests/scenarios/kit.rs`.
