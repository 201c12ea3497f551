# ND7. An `eq` that was written for another purpose lets a check read a skipped field's default

Status: open

**Found by** a tester, a model. Class: wrong pass. It is a regression of 685f1ce2.

**How it showed.** A type has a `#[serde(skip)]` field, and an `eq` that compares only its id. 0.5.0 refused such an event, since `Debug` showed the loss. Now a check sees the default, and passes.

**Cause.** A written `eq` is taken to declare which fields may be lost. But such types had their `eq` before seedbed asked for one, so the compiler stops nobody.

**Left to try.** Refuse a value whose serialisation skips a field, unless a marker of seedbed's own declares it. Serde tells a serialiser only of `skip_serializing_if`, so plain `skip` needs another sign.

**Case.** `tests/open-bugs/scenarios/eq-by-id.sh`.
