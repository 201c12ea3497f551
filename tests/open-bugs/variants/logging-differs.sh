#!/usr/bin/env bash
# TH6. `read_request_ids` must not change the verdict on a node's own logging. LOGS may name a ready build.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"
if [ -z "${LOGS:-}" ]; then
    cp -r "$here/logs" "$work/project" && cp Cargo.lock "$work/project" && cd "$work/project" && mkdir src && touch src/lib.rs &&
        sed -i "s|@CHECKOUT@|$root|" Cargo.toml && LOGS=$("$seedbed" build --test logs) || exit 2
fi
differing=()
for row in fmt,line:100 fmt,reach:0 logger,open,global,enter:0 logger,guarded:0 logger,open,record:100; do
    steps=${row%:*} right=${row#*:}
    [ "$(status "$LOGS" t 0..2 "steps=$steps")" = "$right" ] || broken "$steps"
    [ "$(status "$LOGS" t 0..2 "steps=ids,$steps")" = "$right" ] || differing+=("$steps")
done
[ ${#differing[@]} = 0 ] || wrong "reading ids changes the verdict of ${differing[*]}"
