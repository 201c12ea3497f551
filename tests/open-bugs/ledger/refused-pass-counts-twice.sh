#!/bin/sh
# UG3. A worker sends a refused pass again, as it does after it reconnects. That should use one try.
said=$(cargo test --release -p seedbed-fleet --test service -- --ignored a_refused_pass_that_is_sent_again 2>&1)
echo "$said"
case $said in
*"it is listed twice"*) exit 1 ;;
*" 1 passed"*) exit 0 ;;
*) exit 2 ;;
esac
