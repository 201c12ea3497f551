# AB13. A leader that is far behind may lose its workers' sessions, and fall further behind

Status: open

**Found by** a reader of the commits and the design journal, a model, in 0.4.0.

**How it showed.** Under load, a burst of sweeps held confirmations for 19 s and stopped 9,100 attempts. A late leader also made workers reconnect, and their handshakes made it later.

**Fixed.** A leader that is a second behind in reading reports stops no attempt, until 2 s after it has caught up. Small sweeps wait meanwhile. The test is
`a_leader_stops_no_attempt_until_it_has_caught_up`. It was written with the fix, and seen to fail with that switched off.

**What remains.** The lost sessions were seen only with a benchmark's 1,000 stand-ins. They did not repeat with 12 workers and a leader on a small part of one core, so there is no case, and no fix was tried.
