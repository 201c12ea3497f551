# No import circle of more than three files

## Counting

The review of 0.3.0 found 25 circles, but `tools/import-circles` found 38 smaller ones in the same tree. It followed a
re-export to the file that defines the item, and did not count `pub use`. Now a re-export is an import, and whoever uses it
imports the file that re-exports. That gives 25 on 0.3.0. The review's script was not at hand, so the equal count is the only
evidence that the rules agree.

| Files in the largest circle | Before, old rule | Before, new rule |
|---|--:|--:|
| `seedbed-sim` | 55 | 106 |
| `seedbed` | 59 | 62 |
| `seedbed-kernel` | 41 | 57 |
| `seedbed-runner` | 21 | 37 |
| `seedbed-format` | 19 | 32 |

No circle now has more than three, and `.ci/run` checks that.

## What closed the circles

| Cause | Cure |
|---|---|
| A child imported its sibling through their parent | It imports from the file that defines the item |
| A parent held the type or trait that its children use: `World`, `Sim`, `Strategy`, `Condition`, `Checker`, `History`, `Leader` | That has a file of its own |
| One file held a part's data and the methods of the whole that use it, such as `Busy` and `impl Kernel` | The data lies below the whole, as in the kernel's `state/` |
| One file had several jobs: `attempt.rs`, `cargo/mod.rs`, `port.rs` | It is divided |

Items only moved, and no trait or callback was added. Speed and compile time were not measured afterwards.

## Costs

- Fields that were private to a file are now visible in its folder, or in its crate where the data moved to another folder.
- The stock checks are listed twice: their names in `checks/names.rs`, and their state in `checks/all.rs`. A constant assertion
  keeps the two lists alike.

## What remains

Circles of two or three files remain, mostly where types name each other, such as `Node` and `Context`, or `Monitor`, `View` and
`Interest`. The tool does not see calls of methods, and the files that add methods to `World` or `Kernel` still call each other's.
