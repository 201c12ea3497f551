# FS2. Two rare sequences of TCP calls are answered unlike Linux

Status: open

**Found by** a developer, a model, who ran each comparison with Linux on the fresh seeds from 100,000 to 101,000.

**How it showed.** Each repeats every time, and also with the staging of calls as it was before BI1, BI2, BI7 and EN1 were fixed.

| Test | Seed | Linux | The model |
| --- | --- | --- | --- |
| `tcp_by_the_wrong_interface_fails_as_on_linux` | 100165 | A bind gives `EADDRINUSE` | It succeeds |
| `tcp_within_a_host_answers_as_linux_does` | 100350 | A socket has 5 bytes queued | It has none |

**Cause.** Unknown. No fix was tried.

**Case.** `tests/open-bugs/scenarios/two-sequences.sh`.

Class: wrong answer of a call. Trigger: rare.
