# YE4. A confirmed regression was red again after a harmless edit

Status: fixed

**How it showed.** A file with no measurement, such as one that 0.3.0 kept, was stale as soon as more decisions found no event than when it was confirmed. And that reason was given in place of a lost check, with the advice that the fix may be right.

**Fix.** A confirmation stands for the measurement there too, and a scenario that tests less is named first.
