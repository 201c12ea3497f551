# BQ2. The stock scenario asked only for one distance or three different ones, so wrong answers to other requests passed

Status: fixed

**Found by** a tester of the discovery kit, a model. Class: wrong pass.

**How it showed.** Four copies of the reference node each passed 300 of 300 seeds. One ignores distance 0 unless it comes first, one answers a repeated distance twice, one reads three distances, and one does not answer an empty list.

**Cause.** `Work::any_request` made no other request.

**Fix.** One in eight of the requests that a strategy prompts has such a form. A node may refuse to send an empty list, but must answer one.

They were first put in the declared workload. That made every kept regression of the stock scenario stale, so it was undone.

**Test.** The four nodes are in `.ci/variants`, and each is caught within 16 seeds. The tester's runs are the evidence that they passed before. The tester's script was run again, and is right.

**It left** [BU5](BU5-lists-of-five-forms.md).
