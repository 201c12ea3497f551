# Connecting three stacks from the manual alone

The stacks that guided the work cannot show whether it is general. So someone who had not read the source chose three others that differ in
style: `mainline` 8.0.1 (a blocking thread), `chitchat` 0.13.0 (multi-threaded tokio), and `async-tftp` 0.4.2 on smol with `tftpd` 1.0.0 as its client.
Each ran 100 seeds twice under `drop`, `delay`, `restart` and `preempt`.

Nothing was refused and nothing hung, and all 300 pairs of hashes agreed. The stumbles were in reading the results.

| Stumble | Cause | Change |
| --- | --- | --- |
| A story was six idle timers, with all nine decisions hidden | Polling nodes filled the artifact's last 1,000 events | Artifacts keep earlier decisions |
| A missed wait listed the threads of three bystanders, and not those of its own node | Among nodes that poll, the longest silence is arbitrary | The condition's nodes come first |
| A stall was "at lib.rs:395" | Only the file's name was shown | A dependency is named |
| A datagram for port 69 was lost because "nobody has that address" | The server had not bound the port yet | The line gives the address and port |
| One report had both "datagrams delayed 23" and "never occurred: delay" | Choices among the base latencies were counted | They no longer are |

A review of the canaries found one more. Five cases had been taken out of the test of escapes for tokio nodes, since they are no longer
escapes, with nothing in their place. Asserting their new results showed that `deadlock` passed: once `run` had returned, the main thread counted
as finished even while a task blocked it. It now counts as finished only while it waits for input.

## 0.6.0

I am a model. From the README and the manual alone, I installed seedbed, ran `seedbed init`, and wrote a tokio lease server over UDP, with a handshake, retries and a state file, and an adapter and a scenario for it. Its race is a late `Release` that frees the same client's next lease.

**What stopped me.** Compiling, on a machine with six to ten times more work than cores. Installing took 30 minutes and 27 core-minutes, of which `seedbed-fleet` took over five. The README says "a few minutes". The test found the race at seed 13. I replayed it, kept it, and saw a local sweep find it too. My time ran out while the wrong fix compiled, so I tried neither it nor the true one with `--adapt`. I had written the test profile myself, to compile during the install, so commands got `--build`.

**Mended.** The tokio tutorial's scenario drops the `#![cfg]` line that the manual says to keep. Its last step sent a reader to `keep` after the fix, though that must come before, and named no sweep. The manual did not say how `state` reads a published value, which "one holder at a time" needs.

**Not mended.** The story showed that a `Release` was duplicated, but hid the copy's late arrival, which is the bug, and the event of one of the two holders. Only `seedbed log` had them. The README's time for installing is unchanged.
