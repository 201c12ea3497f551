#!/usr/bin/env bash
# EV1. The build beside an artifact can write files, whoever made their directory.
source "$(dirname "$0")/../common.sh"
binary=$(build) || exit 2
printf '#!/bin/sh\ntouch %q\nexec %q\n' "$work/mark" "$binary" >marks && chmod +x marks
[ "$(run adds --build marks --seeds 1 --set bug=multiplies)" = 100 ] || broken "the bug does not fail"
rm "$work/mark"
status replay "$work"/results/*.seedbed >/dev/null
[ ! -e "$work/mark" ] || wrong "the build created a file"
finish
