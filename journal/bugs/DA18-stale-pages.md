# DA18. Some pages contradict each other or the product

Status: open

**Found by** a reader of the project's records, a model. Class: a smaller promise.

**Cause.** They were not revised with it.

**Left to try.** Mend each, in the product or in the page. No fix has been tried.
