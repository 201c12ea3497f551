# N15. A monitor cannot cancel an alarm whose time has passed

Status: fixed

Found by a tester of the simulator's core.

## How it showed

A monitor that was added after a release read a request and its prompt answer late. It cancelled its alarm, which sounded all the same.

## Cause

Setting an alarm moved a past time to the present, and cancelling did not.

## Fix

Moving both would have let an answer that came too late cancel the alarm. So old alarms sound in order among the old events, as in
[N14](N14-late-response.md), and both calls now treat a time alike.

## Test

`late_checks::a_monitor_can_cancel_an_alarm_only_before_its_time` in `seedbed-sim`.
