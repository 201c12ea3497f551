# JG5: blocked signals were lost or merged

Status: fixed

An ignored signal was dropped even while it was blocked, so `sigwait` never returned it. Real-time signals were not queued, and `siginfo_t` named no sender.
Rust nodes had this too.

All three are now as on Linux, and so is the order: a thread's own signals come before those of its process. The scenario's come from process 1.
