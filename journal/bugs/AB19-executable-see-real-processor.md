# AB19. An executable can see the real processor in flags and below its stack. Shrinking uses snapshots in place of boots

Status: open

Found in 0.4.0 by a reader of the commits and the design journal. Its class is model-labelled.

On an emulated processor, the flags AF and PF differed at about 390 stops, and so did `r11`. glibc's lazy binding leaves a real `xsave` area below the stack pointer. `rsqrtps` is not trapped, as it is for Rust nodes.
The evidence for equal hashes is 60 runs. Only 1,194 of the 2,000 audited mixed runs were made, with three checks.
Shrinking's trials boot from snapshots. CI compares three searches of one seed with real boots for Node.js, and the longer test is ignored. JH1 was a bug of that kind.

- **Class:** Wrong answer?
- **Evidence:** executables.md, fa1ed18a
- **What would settle it:** A program that reads those, on two processors

One part has a case, `tests/open-bugs/programs/approximation.sh`: an executable gets the machine's own `rcpss`, where a Rust node gets the exact result. No fix has been tried. The image's traps replace
a byte that the AVX forms of those instructions lack, so they would need a table of the replaced bytes. Undefined flags and `xsave` cannot be trapped at a bearable cost.
