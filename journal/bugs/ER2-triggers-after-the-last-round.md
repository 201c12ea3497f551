# ER2. A run's last overlapping triggers, and a monitor's alarms that are set after its windows close, are not judged

Status: open

Found by a second reader of the fixes, a model. It was only read.

AA7's fix prolongs a run 16 times for the responses that are owed, and not at all for a monitor's later alarms, which may be mere
ticks. What is left to try is to report those that were cut off.

Class: wrong pass.
