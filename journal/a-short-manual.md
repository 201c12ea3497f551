# A short manual

## The problem

The manual had 42 pages and 72,000 words. Each fix had added its exact rule to a page, so a newcomer met the budgets of shrinking and the order of leases beside the commands.
No page led from a published crate to a confirmed fix, and the README showed no scenario.

## Options

| Option | Outcome |
| --- | --- |
| Join the pages | Not tried, since it would leave as many words |
| Move every exact rule into rustdoc | Done for heuristics, whose numbers are constants of one module. Other rules span several crates, and the model of scenarios must be written from a text that is not the simulator's own |
| Keep those rules in `docs/internals/`, and each example's page beside its code | Chosen |

The manual now has 16 pages and about 26,000 words. The internals have about 37,000, so the whole is not much shorter. Only what a user must read is.

A fact belongs in the manual if a user would act differently for knowing it. CI follows the three tutorials and checks every link. It does not compile the excerpts on the other pages.
