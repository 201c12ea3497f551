# D4. A build could restart itself for ever

Status: fixed

**Found by** the developers.

**How it showed.** It was read in the code: a kernel that resets the personality at every start, as for a set-user-ID program, would never
end the loop.

**Cause.** Nothing recorded that the build had restarted.

**Fix.** It restarts once, and then reports the guard as withheld.

**Test.** `processes::a_build_starts_although_its_personality_is_always_reset` has a preloaded library do the resetting.
