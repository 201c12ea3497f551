# UB2. `init` left a project that no longer compiled

Status: fixed

**Found by** a tester of the clients.

**How it showed.** With serde under another name, `init` added it a second time. With a pin that clashes with seedbed's, it stopped halfway, and advised `--path`.

**Cause.** It looked dependencies up by their keys, and had no way back from a failed `cargo add`.

**Fix.** A package that renames one of the three crates is refused before anything changes. If cargo cannot add one, the manifest is put back, and the message points at cargo's reason.

**Test.** `a_package_in_which_the_sample_cannot_work_is_left_alone`. It was not run without the fix; the tester's script was.
