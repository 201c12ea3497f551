# XA3. A cancelled attempt printed "the server has gone" into the answer

Status: fixed

**Found by** `benches/fixes`, in which 4 of 61 listed answers began with those words.

**Cause.** A trial cancels the runs that it no longer needs. A fork whose server was killed in its first instant said so on the user's standard error.

**Fix.** It exits silently. There is no test, since the moment cannot be forced from outside.
