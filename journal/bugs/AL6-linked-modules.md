# AL6. Links become copies, so Node.js cannot load a pnpm project or a command in `node_modules/.bin`

Status: fixed

Found in 0.4.0 by a tester of executables. Its class is model-labelled.

- **Class:** Wrong failure. **Trigger:** plain use of pnpm, or of a command that npm installs.
- **Promise:** "as it ships", with Node.js 20 and `.file("/app", "app")` (executables.md).
- **Steps:** `linked-modules.sh`. Pack a project that is laid out as pnpm does it. Also start `node_modules/.bin/daemon`.
- **Expected:** both print `ready`, as on Linux.
- **Got:** `no-escape`, after "Cannot find module".
- **How often:** 3 of 3.
- **Control:** the same command starts by its real path.
- **Cause:** `walk` (`seedbed-image/src/image.rs:83`) stores each link as a copy. Node.js looks for modules beside a file's real path, which is now another. Only the rustdoc says that links are followed. AD1 is another result of this choice.

**Fix.** A link within a packed directory is kept if the image has what it leads to. The cost is that the scenario's own paths, which may not lead through a link, must now name the real file.

**Test.** `links_and_modes_are_kept_and_go_with_their_image`. It failed before the fix. The tester's case was run again, and passes.
