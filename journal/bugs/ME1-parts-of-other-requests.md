# ME1. A failure's causes had the parts of other requests

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** Of 36 causes, 14 belonged to two requests that had ended complete. All parts that named no request were taken for one message.

**Fix.** Such a part belongs to the input that its sender was handling. Two are of one message if that input is the same, or if both inputs name the same request. Nothing is claimed of any others.

**Test.** "the parts behind a failure are those of its own request", in `truth.test.mjs`.
