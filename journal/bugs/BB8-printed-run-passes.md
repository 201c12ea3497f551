# BB8. The command that `verdicts` prints for a failure passes, since it lacks the features of the suite

Status: open

A tester of the clients and connectors, a model, found it, from another tester's reading.

**Promise.** The brief demands that failures "show up on demand and replay exactly". This command is the only one that `verdicts` offers for the failure.

**How it shows.** `printed-run-passes.sh`. Sweep a suite that has `no-default-features = true`, and whose node fails only without a default feature. `seedbed verdicts` prints
`seedbed run parses --seed 0 --strategy guided` under the failure. In the same project, that exits 0.

**How often.** 2 of 2.

**Control.** With `--no-default-features` the same run exits 100.

**Cause.** For an example with no file on this machine, `command_in` (`seedbed-report/src/tally/groups.rs`) prints only the scenario, seed, strategy and parameters. It neither names the build nor offers `fetch`.

Class: wrong pass, of the printed command. The trigger is plain use.
