# DD7. A dead cluster beside a live one raised no critical alert

Status: fixed

**Found by** a reader of the alert rules, a model. Class: a smaller promise.

**Cause.** `absent` fires only if no series at all matches.

**Fix.** `SeedbedNoCoordinatorAnswers` also fires for each `cluster` that gave metrics in the last week, and gives none now.

**Test.** The story "every coordinator of one cluster is gone, beside a live cluster" in `monitoring/alerts.test.yml`, which failed before.
