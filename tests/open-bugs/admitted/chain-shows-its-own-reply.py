#!/usr/bin/env python3
"""DR2. If the message says that a request took another's reply, the failure's chain of causes must not lead to its own."""
from cases import *

done = run(larkspur(), "network", "--seed", 27, defect="duplicate-part-counted,request-id-from-clock").expect(100)
page = timeline(done.example("reply-matches-request"))
request = re.search(r"request (\d+) ended with a reply", page["message"])[1]
chain, at = [], page["focus"]
while at is not None:
    chain.append(page["events"][at]["text"])
    at = page["events"][at]["cause"]
answered = next(match[1] for text in chain if (match := re.search(r"req=(\d+) delivered", text)))
judge(answered != request, f"`{page['message']}`, but its causes are {chain}")
