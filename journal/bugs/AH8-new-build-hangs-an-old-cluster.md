# AH8. A failing run of a newer build never got a verdict on an older cluster

Status: fixed

Found by a tester of the operator's tools.

## How it showed

Workers of 0.3.0 could not read a failure that a build of 0.4.0 sent. They requeued the run without end, and were all benched.

## Cause

Answers had gained variants while the protocol's version stayed at 2. And a worker took an unreadable message in the middle of a
run for a build that had not started, which uses no try.

## Fix

Builds speak version 3, which every earlier release refuses at their first message. A runner still speaks 1 and 2. An answer that
cannot be read, or a request that a build refuses, uses a try, so such a run ends as `inconclusive`. A cluster must now be
upgraded before the crates.

## Test

`a_runner_of_0_4_0_refuses_the_first_frame_of_a_build` and `an_answer_that_cannot_be_read_uses_a_try`.
