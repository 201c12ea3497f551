# DF3. `--without` removed another decision than the story's

Status: fixed

**Found by** a tester of a team's first week, a model.

**How it showed.** The numbers of a crash and of the write that it keeps were swapped. After a kill every number was one too low, and the story spoke of a hidden decision.

**Cause.** The command counted the schedule, which lists a kill or a kept write before its restart. The story has them after it, and since [ME8](ME8-two-stars-for-a-restart.md) had no star for a kill.

**Fix.** A kill is a decision, since a restart without it is a power cut, so it has a star again. `--without` counts both after their restart. The log and the story share the rule for stars.

**Test.** `follow::decisions_are_numbered_as_the_story_stars_them`.
