# ME5. After a reload, Left skipped the only fault

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** Which stops Left makes depends on where the reader began, and a reload forgot that.

**Fix.** The browser's history keeps the steps, as it keeps the place.

**Test.** "a reload changes no step along the causes", in `moving.test.mjs`.
