# TM8. Calls with a partly valid buffer differed from Linux

Status: fixed

**Found by** a tester of the fixes to hosting.

**How it showed.** A `write` or `read` whose second page is invalid gave `EFAULT`, where Linux moves the first page. A `read` of a pipe
into an invalid buffer lost the bytes.

**Cause.** The kernel copied all or nothing, and took a pipe's bytes before it copied them.

**Fix.** After a copy has failed, it is made again page by page, so a valid buffer costs what it did. Files, devices and `getrandom` return the
count. A stream gives up its bytes only once they have been copied, and `epoll_wait`, which had the same fault, keeps an event that it cannot store.
A message is still lost whole, as on Linux.

A pipe or a stream socket refuses a partly valid buffer by name. Linux moves whole buffers of its own there, and the model does not know where those end.

**Test.** The programs `partly-valid-buffers` and `bytes-outlast-an-invalid-buffer` of the canaries' `on_linux`, which run on the real kernel too. Both failed without the fix.
