# WD5. The manual said that no held segment times out

Status: fixed

**Found by** holding each kind for a long time. A held `SynAck`, `Ack`, `Window` or `Probe` does end its connection, by the other end's timer or by keepalive's.

That is what the options ask for, so the manual was corrected.
