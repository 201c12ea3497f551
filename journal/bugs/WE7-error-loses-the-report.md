# WE7. An error after some verdicts left `run` without a report

Status: fixed

A build that was replaced, or one seed that rejected its parameters, ended the command with no groups, summary or report. They are now written, with the error, as for a sweep.

**Test.** `the_verdicts_before_an_error_are_reported`.
