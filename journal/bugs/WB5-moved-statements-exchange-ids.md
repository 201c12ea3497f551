# WB5. Two statements that change places can exchange their ids

Status: open

**How it shows.** Two chains of calls in one function each end in a line `.unwrap();`. Once they change places, each panic has the other's id, so a list excuses the wrong one.

**Cause.** A site is a digest of one line, and like lines are numbered from the top. A digest of the whole statement would change ids that users have listed.

**Case.** `tests/open-bugs/verdicts/moved-statements.sh`.
