# OA7. An `after_each` that looks back sees a node's present address

Status: open

**Found by** a tester, a model. Class: a wrong answer.

**Cause.** The view reads the present routes, wherever it is rewound to.

**Left to try.** Keep former addresses and fault points by their place in the log. No fix has been tried.

**Case.** `tests/open-bugs/expect OA7`
