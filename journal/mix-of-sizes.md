# The stock scenario's mix of sizes

Every default run had 50 nodes and lasted a minute, which costs 5 s with the `discv5` crate. A study of 24 regressions in that crate found that eleven show in 0.2 s among six nodes in 10 s, and in 7 s
at the old size. But five showed only above 12 nodes, and two only in long runs.

So the seed draws a class, and the classes share processor time. Sharing runs evenly would give the largest class over half of the time. The shares follow that study's, with long runs of few nodes added, and the costs are its
measurements, interpolated. They were fixed before [the planted regressions](planted-regressions.md) were first run, and not changed afterwards.

The class comes from the seed times the golden ratio, so any 20 seeds have two or three runs of 15 nodes or more. Independent draws would leave one such test in ten with none. The shape follows the seed modulo 16, so every size meets every shape.

`Network::STOCK` keeps its 50 nodes, since programs read that field. Only the default of its parameters is `any`. A stored failure keeps the size that it had.

With [counting](counting-known-failures.md), a night of the twelve open regressions had a median of 3.7 core-seconds, and caught eleven within 60. With the final budgets, another had 4.8 and caught all twelve.
One in between was not finished, and had missed two of its first seven, each held up by one run.
