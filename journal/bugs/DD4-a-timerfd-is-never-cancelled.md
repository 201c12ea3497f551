# DD4. `TFD_TIMER_CANCEL_ON_SET` is accepted and ignored

Status: fixed

**Found by** a reader of other software's documents, a model. Class: wrong failure.

**How it showed.** A correct node that learns of waking from such a timer never woke. It was also found as DE6.

**Cause.** `timerfd_settime` read only one flag.

**Fix.** A sleep and each step of the calendar make the timer readable, and its next `read` or setting gives `ECANCELED`. An unknown flag gives `EINVAL`.

**Test.** The call "cancelled timer" in the canaries' `calendar`, whose tests failed without the fix.
