# C10. `failed_send` failed the correct node

Status: fixed

**Found by** a tester of the discovery kit.

**How it showed.** 25 of 48 runs failed `delivery-handled`.

**Cause.** A send that fails leaves no entry, so the kit saw neither an answer nor a loss.

**Fix.** The kit follows the impairment. While it lasts, and for `settling` after, that node owes no answer and its pairs are disturbed. A
challenge that it sends soon after may be a repeat of an unseen one, and is not judged. The tester proposed to log each refused send. That
would be exact, but it changes what `sent!` matches, and every log with this fault.

**Test.** `sends_may_fail` and `a_node_whose_sends_fail_owes_no_answer_until_it_has_settled`. The tester's case fails on 4d099a0; this test
was not run against that code.
