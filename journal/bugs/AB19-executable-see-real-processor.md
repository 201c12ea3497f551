# AB19. An executable can see the real processor in flags and below its stack. Shrinking uses snapshots in place of boots

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

On an emulated processor, the flags AF and PF differed at about 390 stops, and so did `r11`. glibc's lazy binding leaves a real `xsave` area below the stack pointer.
The evidence for equal hashes is 60 runs. Only 1,194 of the 2,000 audited mixed runs were made, with three checks.
Shrinking's trials boot from snapshots. CI compares three searches of one seed with real boots for Node.js, and the longer test is ignored. JH1 was a bug of that kind.

- **Class:** Wrong answer?
- **Evidence:** executables.md, fa1ed18a
- **What would settle it:** A program that reads those, on two processors

**Fixed in part.** An executable got the machine's own `rcpss` and `rsqrtps`. They are now trapped and exact, as for Rust nodes, at the cost of a stop for each. AVX's two first bytes become `cli` and `sti`, so no table is needed.
The test is `an_approximation_is_the_exact_result_and_not_the_machines` in `examples/executables`, which failed before the fix. Its case was run again, and is right.

**What is left.** Undefined flags and `xsave` cannot be trapped at a bearable cost, and no fix has been tried. `tests/open-bugs/programs/real-saved-state.sh` shows that `xsave` names the real processor's kinds of state.

There was no time for it in the last work on 0.5.0 either.
