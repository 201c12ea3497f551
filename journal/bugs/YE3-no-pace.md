# YE3. For a failure of 0.3.0, a lost wait or monitor or a raised deadline passed for a fix

Status: fixed

**Cause.** That build reports no pace, so its measurement recorded neither the wait nor the monitor.

**Fix.** Without a pace, a missed deadline that no coverage counts is a wait, which must be met in time under the name that the log gives it. Any other uncounted check that is not built in needs a monitor. Lost gates cannot be seen in such a file.
