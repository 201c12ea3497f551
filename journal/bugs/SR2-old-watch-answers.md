# SR2. A watch that has held once answers every later trigger of `after_each`

Status: fixed

**Found by** a second reader of 0.5.0, a model. Class: wrong pass.

**Cause.** A watch holds for good once it has held, and a response may hold at once.

**Fix.** A response that asks a watch fails `checks-complete`. The watch itself says that it was asked, so `and`, `or` and a user's own wrapper cannot hide it.
Refusing only a watch that had held already would have made the refusal depend on the seed.

**Test.** `a_watch_is_refused_as_a_response_however_it_is_joined` in `seedbed-sim`, which failed before the fix.
