# NV4. Twin runs do not see a field called `req`, the `::` of an address, or signs

Status: fixed

**Found by** a tester, a model. Class: false green. It was in no release.

**How it shows.** `Quorum { req: 3 }` against `Quorum { req: 1 }`, `[1::2]:80` against `[::1:2]:80`, and `"a<b"` against `"a>b"` each gave exit status 0.

**Cause.** Any value after the word `req` was taken for a request's id, and signs only separated tokens.

**Fix.** Only a value after `req=` is an id. Signs are part of a text's shape, as in [NV2](NV2-items-move-to-another-list.md).

**Test.** `a_field_called_req_is_no_id_of_a_request`, which failed without the fix.
