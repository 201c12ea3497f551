#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# GV3. A panic in generic code keeps its id however many tabs indent it, even in a build without line tables.
source "$(dirname "$0")/../common.sh"
id() {
    printf 'pub fn take<T>(one: Option<T>, it: ()) {\n%bone.map(|_| it).unwrap();\n}\n' "$1" >src/lib.rs
    binary=$(build tabs) && strip --strip-debug -o bare "$binary" && [ "$(run panics --build ./bare --seeds 0..1)" = 100 ] && group
}
one=$(id '    ') && [ "$one" = "$(id '        ')" ] || broken "spaces change the id"
ids=$(for tabs in '\t' '\t\t' '\t\t\t' '\t\t\t\t'; do id "$tabs"; done) || broken "no failure"
[ "$(sort -u <<<"$ids" | wc -l)" = 1 ] || wrong "one panic is" $ids
finish
