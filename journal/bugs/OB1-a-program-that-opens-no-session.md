# OB1. An executable of discv5 with no driver passes although it can open no session

Status: open

**Found by** a tester, a model. Class: a wrong pass.

**Cause.** A handshake that the tap cannot decrypt is taken for an opener, and no rule demands an accepted one.

**Left to try.** Label by the header, and demand that some peer accepts a handshake of each type. No fix has been tried.

**Case.** `tests/open-bugs/expect OB1`
