# M4. `never(sent!(ZeroRtt))` passed while quinn sent early data

Status: fixed

**Found by** a tester of unchecked promises.

**How it showed.** A request of 100 bytes in 0-RTT passed a `never` of `ZeroRtt` in 5 of 5 runs. With 5,000 bytes it failed.

**Cause.** quinn puts that packet behind the `Initial`, in one datagram, and the classifier read only the first.

**Fix.** The classifier walks the packets by their lengths, and joins their kinds, as in `Initial+ZeroRtt`. A pattern for any of them
matches.

Labelling the datagram `ZeroRtt` would only have moved the blind spot to `Initial`. A list of kinds in `Label` would have changed every
stored schedule and users' struct literals. A kind is stored as its name, so joining names changes no format. It costs 16 bytes in each
datagram in flight, and a monitor that compares `label.kind` with `==` must use `Kind::includes` to see joined kinds.

**Test.** `every_packet_of_a_datagram_is_in_its_label` in `seedbed-quic`, and `classifiers::a_pattern_matches_each_packet_of_a_datagram` in
the canaries. Neither compiles without the fix.
