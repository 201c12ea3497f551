# XI4. A schedule from which nothing was removed was called Shrunk

Status: fixed

**Found by** reading reports in a browser, as a new user would.

A follower's page also lacked the story's warning, and headed thousands of faults "behind it". The page and the story now share one caveat, the tab says "Not shrunk", and a long schedule's faults are called suspects. The first command under a story was also a later failure's, so those now come last.

**Test.** `truth.test.mjs`, and `the_first_command_under_a_story_is_of_that_storys_failure`.
