# XH4: The workflow took a failure of `gh` for a first night

Status: fixed

**Found by** reading the workflow. It has not been run on GitHub.

**How it showed.** If the API failed, the last step said that there was no earlier night, and exited 0.

**Cause.** The shell ignores a failed substitution in a `for` list. A failed download was also taken for a night that had kept nothing.

**Fix.** Each answer is assigned by itself. The step asks whether a night has an artifact, and then its download must succeed.

**Test.** `a_failure_of_gh_is_not_taken_for_a_first_night` runs the step with a stand-in for `gh`.
