#!/usr/bin/env bash
# AA17. Two goroutines that cross two mutexes are in a deadlock, although a third can wake and the program is stripped.
source "$(dirname "$0")/common.sh"
cat >node.go <<'GO'
package main

import (
	"fmt"
	"os"
	"sync"
	"time"
)

func take(first, second *sync.Mutex) {
	first.Lock()
	time.Sleep(time.Millisecond)
	second.Lock()
	second.Unlock()
	first.Unlock()
	fmt.Println("done")
}

func main() {
	var one, other sync.Mutex
	go take(&one, &other)
	if os.Args[1] == "crossed" {
		go take(&other, &one)
	} else {
		go take(&one, &other)
	}
	for {
		time.Sleep(time.Second)
	}
}
GO
CGO_ENABLED=0 go build -ldflags=-s -o app/node node.go || broken "cannot compile"
build
[ "$(run "start node ordered;wait done;run 5")" = 0 ] || broken "$(why)"
[ "$(run "start node crossed;run 5")" != 0 ] || wrong "the deadlock passes"
finish
