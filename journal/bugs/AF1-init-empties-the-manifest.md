# AF1. `seedbed init` on a full disk empties `Cargo.toml`

Status: fixed

**Found by** a tester of bad input and large sizes.

**How it showed.** `cargo add` failed safely. Putting the old text back then left a manifest of 0 bytes.

**Cause.** `fs::write` truncates first. `init` used it in five places, and so did the list of files in `--out`.

**Fix.** `Replacement` writes and syncs a file's next contents beside it, and renames them. `write_whole` is built on it.
`init` makes one of each file that it may change before it changes any, so undoing needs no room. That also covers `Cargo.lock`, which cargo itself writes.
Any error now undoes everything, and not only one of `cargo add`. It costs three small copies.

**Test.** `init::a_project_is_unchanged_wherever_the_disk_fills_up`.
