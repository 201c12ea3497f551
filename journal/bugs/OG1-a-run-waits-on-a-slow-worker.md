# OG1. On a busy machine, a run once waited over a minute on a slow worker

Status: open

**Found by** the fault test's `slow-workers`, in the schedule of seed 20, on 95614850 beside compilers at a load of about 130. Class: a delay. No verdict was lost, and the run passed once its worker was let go.
That schedule also failed twice under load before 0.6.0, and was not traced then.

**Cause.** It is not established, since the leader does not log its copies. By reading: a new leader knows no cost for the run, and a worker that holds nothing else is never found slow. The run then gets a copy after 20 s,
or 40 s beside a spare slot. If that copy goes to the other slow worker, the next waits 16 times as long.

**Left to try.** Play that story in the dispatcher's model, with workers that were idle when they became slow. No fix has been tried, and the test is unchanged.

No case: thirteen further plays of that operation under the same load each ended within 15 s, and the whole schedule held on an idle machine.
