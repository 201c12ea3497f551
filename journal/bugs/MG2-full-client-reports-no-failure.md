# MG2. A client with a full disk reported "0 failed" for 80 saved failures

Status: fixed

**Found by** a tester of the fleet, a model.

**How it showed.** `wait` exited 1, and its summary and reports said "0 failed, 80 pending".

**Cause.** A batch of verdicts was counted only once all of its files were written. So an interruption during the download, a build that did not fit, or a stdout on a full disk lost verdicts from the count too. `seedbed run` did the same to one run.

**Fix.** A verdict that has been read is counted, whatever becomes of its file or its line. After the first file that cannot be written, no more are downloaded, and the sweep is followed to its end. A nameless file holds 16 MiB back meanwhile. A quarter of that
then takes the groups' examples, and the rest is for polishing and the reports. They say what is missing and how to fetch it, and are never green. The status is 100 or 107 if the runs earn that, and otherwise 1. [NA1](NA1-held-room-takes-the-json.md) and [NA2](NA2-no-room-is-held-while-green.md) changed how the room is held.

Deleting surplus files to make room would have needed no reserve, but lines that are printed already name them.

**Test.** `every_failure_is_counted_however_little_room_the_client_has` and the three beside it, on small real disks.
