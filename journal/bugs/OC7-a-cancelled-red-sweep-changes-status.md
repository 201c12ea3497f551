# OC7. A cancelled red sweep with known failures turns inconclusive when the leader changes

Status: open

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** The early file that decides its status is only in the leader's memory.

**Left to try.** Store the shrunk failure's group with the run's alarm. No fix has been tried.

**Case.** `tests/open-bugs/expect OC7`
