# BG4. A hard link within `/dev/shm` gives `EXDEV` once the directory of a former name of the file is removed

Status: fixed

**Found by** a tester of the recent changes to the network, the disk and executables, a model.

**Promise.** disk.md: of `/dev/shm` and `/run`, "a `rename` or `link` into or out of one gives `EXDEV`".

**How it showed.** `link-within-shm.sh`. In `/dev/shm`, a program links `first` to `staging/file`, and removes that name and `staging`. `link("first", "second")` then fails with `EXDEV`, in every run. On Linux it works.
In the same state a link from there to `/tmp` wrongly succeeds.

**Control.** If `staging` is not removed, it passes.

**Cause.** The fix of AA14. `link` in `seedbed-kernel/src/files/names.rs` asks `Tree::file_system_of` about the file's inode. That follows `parent`, the directory in which it was last given a name, and answers with the root if that is gone.

Class: wrong failure. Trigger: rare. Hard links in `/dev/shm` or `/run`, with no fault.

**Fix.** An inode keeps the file system in which it was made.

**Test.** `a_file_stays_in_its_file_system_when_a_former_directory_is_gone`.
