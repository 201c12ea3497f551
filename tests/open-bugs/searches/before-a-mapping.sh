#!/usr/bin/env bash
# shellcheck source-path=SCRIPTDIR
# WC7. A datagram that is sent to a home's NAT before its mapping exists must keep its place on its receiver's link.
source "$(dirname "$0")/../common.sh"
binary=$(build before_a_mapping) || exit 2
[ "$(run t --build "$binary" --set member=0)" = 0 ] || broken "it fails for the home's first member too"
[ "$(run t --build "$binary")" = 0 ] || wrong "it is overtaken with no fault"
finish
