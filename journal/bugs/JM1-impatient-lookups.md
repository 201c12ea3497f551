# JM1. A lookup was blamed for obeying `query_peer_timeout`

Status: fixed

**How it showed.** With 500 ms, under the request's timeout, 20 of 500 runs of the `discv5` crate failed `lookup-finds-closest`.

**Fix.** A profile has `lookup_patience`, which the adapter sets. A later reply is not owed. None of those runs fails so now.

**Test.** `a_lookup_may_stop_waiting_for_a_peer_before_its_request_does`.
