# XG4. iroh could not start, and the refusal said only "kind 34"

Status: fixed

**Found by** running iroh 1.7 as a new user would.

netdev 0.48 lists the routing rules, which was refused. A routing socket now lists those that every machine has. A request that is still refused is named in words, with every dependency on the way to it.

**Test.** `interfaces_and_routes_are_described_as_on_linux`, `a_refusal_names_each_dependency_on_the_way_once` and `a_routing_request_that_is_not_modelled_is_refused_in_words`.
