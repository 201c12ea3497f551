# AP5. A failure's page counts packets to removed nodes among its faults

Status: fixed

**Found by** a tester of the pages, a model.

**How it showed.** Beside the one fault that a failure needed, its page listed nine of "tcp::Syn lost: the receiver is down".

**Cause.** Any loss counted as a fault, though shrinking had removed the receiver.

**Fix.** Such a loss is no fault. It costs nothing.

**Test.** The browser test "a datagram for a node that shrinking removed is no fault". It failed without the fix.
