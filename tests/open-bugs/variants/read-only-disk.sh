#!/usr/bin/env bash
# TH5. A real node whose disk has mode 400 must start again after it has stopped with an unsynced write.
# shellcheck source-path=SCRIPTDIR
source "$(dirname "$0")/common.sh"
if [ -z "${REAL:-}" ]; then
    cp -r "$here/real" "$work/project" && cp Cargo.lock "$work/project" && sed -i "s|@CHECKOUT@|$root|" "$work/project/Cargo.toml" &&
        cargo build -q --manifest-path "$work/project/Cargo.toml" || exit 2
fi
cp "${REAL:-$CARGO_TARGET_DIR/debug/real}" "$work/real" && chmod 777 "$work" && cd "$work" || exit 2
# Permissions do not bind root.
user=()
[ "$(id -u)" != 0 ] || user=(setpriv --reuid=65534 --regid=65534 --clear-groups)
node() { timeout 60 "${user[@]}" ./real "$@" > log 2>&1; }
prepare() { node "disk$1" k=1 sync && chmod "$1" "disk$1" && node "disk$1" k=2 sync k=3; }
{ prepare 600 && node disk600 k=4 sync && prepare 400; } || broken "$(cat log)"
node disk400 k=4 sync || wrong "$(cat log)"
