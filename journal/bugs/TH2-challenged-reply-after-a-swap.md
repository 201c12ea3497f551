# TH2. With `swap_addresses`, the correct node can fail `delivery-handled`

Status: fixed

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** 2 of about 180 runs failed with "a whole reply arrived and was ignored". The node had challenged the reply, and the
challenge went to the address's new owner.

**Cause.** The check excuses a request whose answer would go astray, but not a reply. By reading, 0.2.0 excused both.

**Fix.** Such a reply is excused as a request is, since the challenge may go to nobody who can be seen.

**Test.** `a_reply_from_an_address_that_has_changed_hands_may_be_challenged_unseen`.

The tester suspected the same of the rule that parts are kept. The fix covers that too, since such a reply is forgotten before its parts are counted.
`nor_need_a_part_from_such_an_address_be_kept` shows it, with a control that fails.
