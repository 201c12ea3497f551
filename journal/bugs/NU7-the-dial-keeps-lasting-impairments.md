# NU7. The dial hardly turns down lasting impairments

Status: open

**Found by** a tester, a model. Class: a broken promise. No verdict is wrong. It was in no release.

**How it shows.** Two nodes ran for 1,000 s with only `interface_mtu`, on 60 seeds. They lost 10,011 datagrams with the dial at full, 7,096 at 10%, and 8,598 with `bursts`.
With `some_kinds`, each seed has all the impairments or none.

**Cause.** A third of the impairments last until the next of their kind replaces them. `Dialled::thin` removes that next one too, so ten times fewer last ten times longer. For `some_kinds` it takes every `Action::Impair` for one kind.

**What would fix it.** A step that is left out could restore the node in its place, and the kind could be that of the impairment. Neither was tried.
