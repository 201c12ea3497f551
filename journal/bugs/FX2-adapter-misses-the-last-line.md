# FX2. An adapter of your own does not hear an unfinished line if its node is killed or the run ends

Status: open

It is what is left of [BB5](BB5-last-line-is-lost.md), and was found by its fixer, a model. Class: wrong pass, though a narrow one.

**How it shows.** An adapter emits each line that `Executable::run` gives it. The program writes a complaint with no newline and waits, and a `never` on that passes.

**Cause.** The adapter is part of the node, and runs no more once that has ended. For `Lines` the simulator makes the event itself, but it cannot know what another adapter would emit.
A last turn for the adapter alone has not been tried. Adapters that parse their lines would then meet torn ones.

**Case.** `tests/open-bugs/programs/adapter-misses-the-last-line.sh`.
