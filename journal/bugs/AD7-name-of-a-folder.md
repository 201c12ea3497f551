# AD7. In a folder such as `seedbed-sims`, failures lost their lines and sites

Status: fixed

**Found by** a tester with public bug reports.

**How it showed.** `no-escape` named no line, and two panics inside tokio shared an id.

**Cause.** A file counted as seedbed's or the standard library's if any part of its path began like one of their folders.

**Fix.** Only the whole name of the package's own folder counts, or the start of the path for the standard library.

**Test.** `the_folders_above_a_users_package_do_not_make_it_plumbing`.
