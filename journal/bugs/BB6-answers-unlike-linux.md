# BB6. An executable's `poll` and `pwritev2` on its output, and `fchmodat`, get another answer than on Linux, with no refusal

Status: fixed

A tester of the clients and connectors, a model, found it. Four were other testers' leads.

**Promise.** "A call is answered as Linux would answer it, or it is refused with its name" (`docs/internals/linux.md`). None of these is among its listed departures.

**How it shows.** `answers-unlike-linux.sh`. The causes were only read.

| Call | Linux | seedbed | Cause |
| --- | --- | --- | --- |
| `poll` of the output for `POLLIN` | Nothing | Ready at once, though `read` gives `EBADF` | Not traced |
| `pwritev2` on the output, at offset -1 | Writes | `ESPIPE` | Not traced |
| The C library's `fchmodat` with `AT_SYMLINK_NOFOLLOW`, on a plain file | Succeeds | `EOPNOTSUPP` with glibc, `ENOENT` with musl | It goes through `/proc/self/fd`, whose limit is documented, though this result is not |

**How often.** Every run, with glibc and with musl.

**Control.** The same program gets the expected answers on Linux, and passes without those calls.

Class: broken promise. The trigger is plain use of rare calls.

Three more are fixed: the flags of `msync`, populating a page without the access, and `mlock` of a hole. `advice_about_locked_pages` compares them with Linux.

A tester of that fix compared four more corners once, and they differ too: `mlock` of `PROT_NONE` pages, `mlock` with a length of -1, `mremap` of a partly locked range, and `MADV_DONTNEED_LOCKED`.

**Fix.** The output is never readable. `preadv2` and `pwritev2` without an offset work on any descriptor, and reject flags that are not modelled. An executable's `/proc/self/fd` leads to its open files. The four corners of locked pages follow Linux.

**Test.** `the_output_is_a_pipe`, `paths_that_name_descriptors` and `odd_ranges_of_locked_pages`. They failed before the fix. The tester's case was run again, and passes.
