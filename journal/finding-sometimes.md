# Finding a scenario's `sometimes`

A `sometimes` that no run reaches is known only from the source. Release 0.3.0 demanded a helper's if it judged that no other scenario used the helper, by counting
names over this target and its neighbours. Every doubt dropped the demand, so nine bugs came of it, and a check in a macro, called by its path or behind `use … as` was never demanded.

Five scenarios each have a `sometimes` in a branch that no run takes: in the body, in an imported helper, in a macro, by its path, and in a renamed helper. The first row and
the last were run, and the others follow from their definitions.

| Design | Demanded, of 5 | Why not |
| --- | --- | --- |
| Count users (0.3.0) | 2 | |
| Read only the body, and warn when a run reaches an undeclared name | 1, or 2 with paths | No run reaches these, and a helper that 0.3.0 demanded goes silent |
| The same, but refuse that run | 1, or 2 with paths | The same. Every scenario with a helper also needs an edit |
| Every literal of the crate must be declared by some scenario | 5 | Unrelated scenarios turn red, and a shared file's unused helper can be declared by none |
| Demand whatever the scenario may reach, let the attribute waive, and let runs check | 5 | Chosen |

The attribute follows each name to every function, method, macro, constant and renamed import of the crate that it could mean. It asks nothing about other users, and reads
no other target. So its errors are red and not green, and the report prints the one edit: `sometimes_if_reached = ["name"]`. That settles what the source cannot tell,
namely whether a shared helper's branch is meant for this scenario. A waived name that is reached must still hold in some run.

A name alone was too little: `sim.start(…)` meant `Cluster::start`, and so turned every scenario red ([YB1](bugs/YB1-sometimes-of-a-namesake.md)). So the attribute applies those of
Rust's rules that need no inference. A variable or a field is no item, an item of the module that a path names hides its namesakes, and a method needs `self` and a type that the
scenario comes upon. Another crate's trait, such as `Drop`, counts with its type. Two types that both turn up and have a method of one name still need the waiver.

Runs check the rest. One that would pass, but reached a name that is written in the executable and that the attribute does not know, is refused with the line to add. That covers other
crates and names in constants. A run that fails is never refused, so no failure is lost. A name that a run makes up is on the heap, and needs no declaration.

What is left is a name that the attribute cannot see, and that no run has ever reached ([K47](bugs/K47-unmet-sometimes.md)).
