# What the reference node does where discv5 is silent

The stock checks promise no false alarms, so the correct node has to hold up under a strategy that disturbs half of all
datagrams and restarts nodes in mid-handshake. The specification leaves most of that open, and the open parts are where
go-ethereum, sigp/discv5, nim-eth and the Java and JavaScript clients have had their bugs. `examples/larkspur/README.md` lists the
outcome. This page has the reasons.

## Retry, although the specification discourages it

With a single attempt, a lost datagram simply fails its request, and nothing interesting can happen afterwards. Three of
the defects (`parts-mixed-across-restart`, `request-stranded`, `challenge-not-resent`) exist only in a node that asks
again. Retrying also lets the node promise more: that one lost datagram never fails a request.

The price is that retries hide mistakes. Written the obvious way, `parallel-openers` would cure itself on the second
attempt, so the defect also forgets all but the latest opener's nonce.

The first challenge lifetime was the specification's 1 s. The third attempt, at 1 s, then arrives about when a lost
challenge expires, and draws a new one even from a node that never resends. At 2 s the challenge outlasts the retries.

## Which keys to write with

Crossed handshakes leave two sets of keys, so a session reads under both. Writing is harder. These options were reasoned
through, not measured:

| Option | Problem |
| --- | --- |
| Always the newest | If our handshake was lost, the peer lacks them. It challenges our answers, and an answer is never sent again |
| Whichever last decrypted something | One late packet moves the session back to keys that the peer has dropped |
| An answer goes under its request's keys | Safe, but a late request from an earlier boot is then answered unreadably, so `request-id-reused` could never do harm. Implementations with one current key are not protected like this |
| **Requests under the newest, answers under the newest that the peer is known to hold** | The peer may have dropped even those |

The last hole is closed from the other side. A node that could not read its peer's last packet sends its retry as an
opener, which forces a handshake.

## One challenge, one answer

A repeated challenge is either a duplicate or a sign that our handshake was lost, and the node cannot tell which. A fresh
handshake is wrong for a duplicate, and silence is wrong for a loss. Sending the same datagram again is right for both,
and costs no curve operation.

At first a request remembered only the last challenge that it had answered. That was the first real bug that sweeps found
in the node, once in about 37,000 runs. Copies of two challenges arrived in turn, so each looked new. Each new handshake
resent every other open request to that peer, and each of those drew another challenge. One pair went from 40 to 200,000
datagrams per half second. A request now remembers every challenge, and answers at most four.

## A challenge outlives what drew it

The specification says to ignore a challenge that matches no pending request, and also to repeat an outstanding challenge
to every later opener. Together they make a trap, which `guided` found three times in 54,000 runs, as failures of
`undisturbed-request-succeeds`. A request's last opener draws a challenge and the request ends. For 2 s the next request gets only
that challenge, ignores it and fails; and its own last opener can draw the challenge that fails the one after. One loss
then breaks a healthy link for as long as requests keep that rhythm. A challenge drawn by one of our answers does the same once.

Widening the check's excuse was not an option: nothing had disturbed the pair for longer than the node claims to need. The
first fix took on any challenge that echoed a packet which the node knew that it had sent: from a request that had lately ended,
or under keys that it still held. A night of 40,000 runs found two more failures, where it no longer knew. The second fix needs
no history. A challenge that comes back after a fresh attempt is evidently the one that the peer is waiting on, so the request answers it.

That rule also all but cured `parallel-openers`, whose catch went from about 0.2 to 41 core-seconds at 500 nodes. The defect is a node that
answers only its latest opener's challenge, so it now goes without the rule.

## Parts have no index

A network duplicate has the same nonce as its original, but the answer to a retry does not, so repeats are told by
content. A restarted responder answers from a different table under different keys, so a change of keys discards the
parts so far. Two different answers from one boot cannot be told apart by anyone, and `reply-whole` excuses that.

Eight ordinary records fit in a datagram, which would make a full answer two parts. The node sends four to a part, so
that an answer has a middle to lose, repeat or reorder. This also means that a storm's five million datagrams carry
about half as many records as densely packed ones would.

## Sequence numbers

A record is used only after its sync, so no crash can forget a number that a peer has seen. After losing its disk, a
node that began again at 1 could never replace the record that its peers hold. Taking the number from the clock at every
boot would make the disk pointless and hide `seq-reset-on-restart`. So the
clock is used only when the disk is empty.
