# K12. Five calls gave quiet wrong answers

Status: fixed

**Found by** a reading of the project's own journal and manual.

**How it showed.** `ppoll` ignored its mask. A Unix socket made no file. A mapping could be read past its file's end. The limit on
descriptors was not enforced. No `SIGPIPE` was raised.

**Cause.** The manual admitted each.

**Fix.** `ppoll`, `pselect` and `epoll_pwait` apply their masks. Binding makes a file. The pages of a mapping beyond its file's end are
inaccessible, and follow the file's length. The limit counts open descriptors, since their numbers start at 512 here. `SIGPIPE` is raised,
and starts out ignored, as in any Rust program.

ECN still does not cross the network, which a real path may do too.

**Test.** `on_linux::`, which also runs on the real kernel, has `mask-of-a-call`, `socket-file`, `descriptor-limit`, `broken-pipe` and
`grown-file`. `processes::a_node_dies_where_linux_would_kill_it_and_only_there` reads past a file's end.
