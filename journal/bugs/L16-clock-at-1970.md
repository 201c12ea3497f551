# L16: A coordinator whose clock says 1970 is shut out

Status: fixed

**Found by** a tester of the ledger.

**How it showed.** It refused every certificate as not yet valid.

**Cause.** Certificates are valid from 1975, and rustls asked the machine's clock.

**Fix.** rustls is given a fixed time.

**Test.** `a_certificate_is_judged_without_the_machines_clock`.
