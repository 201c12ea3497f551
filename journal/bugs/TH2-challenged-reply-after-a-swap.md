# TH2. With `swap_addresses`, the correct node can fail `delivery-handled`

Status: open

**Found by** a tester of the fixes to the discovery kit.

**How it showed.** 2 of about 180 runs failed with "a whole reply arrived and was ignored". The node had challenged the reply, and the
challenge went to the address's new owner.

**Cause.** The check excuses a request whose answer would go astray, but not a reply. By reading, 0.2.0 excused both.

**Fix.** None yet. Pass the same excuse to the arm for replies.

**Test.** Expected to fail: `tests/open-bugs/variants/challenged-reply-after-swap.sh`.
