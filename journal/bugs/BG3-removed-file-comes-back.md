# BG3. If an image has a file in `/run` or `/dev/shm`, a loss of power brings back its other files that the node has removed and synced

Status: fixed

**Found by** a tester of the recent changes to the network, the disk and executables, a model.

**Promise.** disk.md: a change is "durable when a sync that covers it has finished", and "A loss of power keeps what is durable". executables.md: "The image's files are put on the node's disk at its first boot, after a wipe, and at an upgrade to another image".

**How it showed.** `removed-file-comes-back.sh`. A program removes the image's `/app/job`, calls `sync`, and reports that it has taken the job. After `sim.restart` the file is back, and the job is taken twice, in every run.
The image also has `/run/secrets/key`, which the program never touches.

**Control.** With that key in `/etc`, it passes. Release 0.4.0 passes with it in `/run`.

**Cause.** The fix of AA14. `Disk::lose_memory` in `seedbed-sim/src/disk/memory.rs` forgets the image's name, so the next boot's `install_image` removes and installs the whole image, and not only the files that were in memory.
By reading, a renamed file comes back under its old name too, and a node that wrongly removes a file which its next boot needs passes.

Class: wrong failure. Trigger: a loss of power, with an image that has a file in `/run` or `/dev/shm`.

**Fix.** Only the image's files in those directories are put back.

**Test.** `a_loss_of_power_restores_only_those_files_of_an_image_that_were_in_memory`.
