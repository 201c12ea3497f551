# AL7. Every file of an image has mode 755, so a program refuses its own key

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Wrong failure. **Trigger:** plain use, with a program that checks its key's mode.
- **Promise:** "as it ships" (executables.md). The page says that times change, but not modes.
- **Steps:** `mode-of-a-key.sh`. Pack a key with mode 600.
- **Expected:** the program accepts it, as on Linux.
- **Got:** "its mode 755 is too open".
- **How often:** every run, in two programs.
- **Control:** the program finds the file, and accepts it on Linux.
- **Cause:** the index holds no modes, and `seedbed-sim/src/disk/provision.rs:127` gives each file 755.

**Fix.** The index has each file's and directory's mode, so empty directories are kept too. A change of mode has the image packed again.

**Test.** `links_and_modes_are_kept_and_go_with_their_image`. It failed before the fix. The tester's case was run again, and passes.
