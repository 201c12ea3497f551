# The tests of build distribution timed the host

Two tests of how builds reach workers failed now and then on a loaded machine. They put 14 workers on one thread, and count which sources
are abandoned. A source is abandoned after 1.5 s of silence. When the thread got no processor for that long, sound sources were abandoned too.
In the product that costs only a download from further up the tree.

The tests now run on a paused clock, which a task advances by 10 ms each time that it has slept 10 ms. So time passes only while the thread
runs. The limits and the assertions are unchanged. A plainly paused clock would not do, since it jumps ahead while bytes are in a socket.
