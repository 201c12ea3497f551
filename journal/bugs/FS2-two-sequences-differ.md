# FS2. Two rare sequences of TCP calls are answered unlike Linux

Status: fixed

**Found by** a developer, a model, who ran each comparison with Linux on the fresh seeds from 100,000 to 101,000.

**How it showed.** Each repeats every time, and also with the staging of calls as it was before BI1, BI2, BI7 and EN1 were fixed.

| Test | Seed | Linux | The model |
| --- | --- | --- | --- |
| `tcp_by_the_wrong_interface_fails_as_on_linux` | 100165 | A bind gives `EADDRINUSE` | It succeeds |
| `tcp_within_a_host_answers_as_linux_does` | 100350 | A socket has 5 bytes queued | It has none |

**Cause and fix.** The first was the model's. It took a closed connection with a link-local address of its own to be tied to `eth0`, and Linux ties one only for its peer's address.
The second was the comparison's. It tells Linux's routes to acknowledge at once, but the local routes of IPv6 had stayed as they were, so an acknowledgement was put off. They are now replaced too.
Setting `TCP_QUICKACK` before the count was tried first, and does nothing while bytes are unread.

**Test.** `sequences_that_once_differed_answer_as_linux_does` has both seeds. Each failed without its fix, and is the first case.

Class: wrong answer of a call. Trigger: rare.
