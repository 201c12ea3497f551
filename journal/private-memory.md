# Every boot is a fresh process

## The problem

Plain nodes shared the run's statics and heap, and only `Private<N>` and tokio nodes had their own. So the default was wrong in three ways.
A nonce counter in a static survived a crash, and a test of its uniqueness passed. One node of 1 MiB restarted 1,000 times held 1,256 MiB,
against 4 MiB as `Private`. And private nodes had the opposite fault: all of them had one stack address and one history, so `hashbrown`
gave every node, boot and seed the same order, and a digest that depended on that order passed.

## One hosting

We considered copying the scenario's statics into each boot, so that programs which pass settings through a static would keep working.
With a `static Mutex<Vec<u64>>`, one node saw another's push, and safe code read freed memory. So nothing is copied in, and a
configuration is a serde type.

The host, not the simulator, now owns each boot. The simulator gives it a function pointer and bytes, which cannot capture anything, and
the host wraps the port so that every call into the simulator runs on the simulator's heap. Before, soundness rested on a comment in a safe
crate that forbade allocating. With the wrapper the port lost its pre-sized buffers, and its queue of results for the memo.

Configurations stay in postcard. MessagePack would also read flattened and untagged fields, but it writes `Some(None)` and `None` alike,
which would change a configuration without an error.

## Where a boot lives

The first layout was the simplest: one span for each node, with its stack and its heap on either side of a random point. On a machine with
a load of about 50, 5,000,000 datagrams of `echo` took 19 to 21 s of processor time for two attempts, and `echo_tokio` 63 s. The released
version took 1.6 to 1.8 s and 11 to 12 s for one. We blamed the page tables, and went back to shared stacks and packed nurseries.

That guess was mostly wrong for `echo`. Afterwards 1,000,000 datagrams still took 1.5 to 2.4 s for each attempt, against 0.31 s, and
three quarters of the profile was outside the host: cache misses on the flights, whose prefetching had been removed at the same time.
Swapping statics was 11%. The two layouts have not been compared on a quiet core.

The reference node's storm took 63 s of processor time for each attempt and 321 MiB, on a machine with a load of about 30, where the released
version took 19.5 s and 231 MiB. That one run mixes four changes: private memory, the loss of the node's shared pool of records, the removal of
prefetching, and debug assertions. `malloc` was 11% of it and swapping statics 3%.

A boot's key shifts its stack by one of 4,096 steps, and its nursery by one of 1,024. That is enough for code that hashes an address to
differ between boots, and map orders do not rely on it, as the next section says.

## Map orders

foldhash mixes a stack address with a counter, the standard library adds one to a key, and ahash adds a heap address to a counter on the
heap. The server finds the first two kinds of counter by making two maps and seeing which word changes. Each turn sets them from its event,
so an order depends neither on other nodes nor on how many maps came before. ahash has a hook for its keys, which we use, since its counter
is at no fixed place.

## Sharing

A hit skips the shared function, and with it that function's maps and allocations. 99 of 100 hashes differed between sharing on and off
for a function that used a `HashSet`. We considered three ways to hide it.

| Way | Why not, or why |
| --- | --- |
| Run it with other statics | Its closure may hold a reference into a static, which would then read another owner's bytes |
| Undo its writes to statics afterwards | A static that points into the heap would disagree with what is there |
| Give it another heap, and put back the entropy and the map counters | Chosen. It is sound, and covers what a pure function does. It does not cover `rand::rng()`, or a lazy table that the node later uses itself |

The other heap belongs to the boot, so that a table which the function leaves in a static goes with the crash.

## The kernel's layout

With `ulimit -s unlimited` the kernel puts libraries near `0x1555_5555_0000`, and with `setarch -L` near `0x2aaa_aaaa_0000`. Both lay in the
range that `free` took for the seal's own, even in an ordinary test. `free` now asks first whether the seal's heaps exist. The range ends
below the second address, and the server lowers its stack limit before it executes itself again.
