// Answers each request with four parts. The line "ask IP COUNT" has it send that many requests from each of four goroutines.
// Its last line shows map order, addresses, both kinds of randomness, the clock and the collector. Usage: echo IP PORT
package main

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var garbage atomic.Value

func main() {
	own, _ := net.ResolveUDPAddr("udp4", os.Args[1]+":"+os.Args[2])
	socket, err := net.ListenUDP("udp4", own)
	if err != nil {
		panic(err)
	}
	var slots [4]chan bool
	for slot := range slots {
		slots[slot] = make(chan bool, 1000)
	}
	go serve(socket, slots)
	fmt.Println("ready")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var verb, ip string
		var count int
		fmt.Sscan(lines.Text(), &verb, &ip, &count)
		switch verb {
		case "ask":
			ask(socket, slots, &net.UDPAddr{IP: net.ParseIP(ip), Port: own.Port}, count)
		case "spin":
			// The collector can stop this loop only with a signal.
			var isDone int32
			go func() { time.Sleep(time.Millisecond); runtime.GC(); atomic.StoreInt32(&isDone, 1) }()
			for atomic.LoadInt32(&isDone) == 0 {
			}
			fmt.Println("done")
		case "lock_steps":
			for _, steps := range strings.Split(ip, "/") {
				go follow(steps)
			}
			fmt.Println("done")
		case "main_steps":
			follow(ip)
		case "nil":
			func() {
				defer func() { fmt.Println("done", recover()) }()
				fmt.Println(*(*int)(nil))
			}()
		}
	}
}

var locks [2]sync.Mutex
var table sync.RWMutex

// Follows steps as `locks.c` does.
func follow(steps string) {
	for _, step := range steps {
		switch step {
		case 'a', 'b':
			locks[step-'a'].Lock()
		case 'A', 'B':
			locks[step-'A'].Unlock()
		case 'r':
			table.RLock()
		case 'w':
			table.Lock()
		case 'c':
			locks[1].Lock()
			sync.NewCond(&locks[1]).Wait()
		case 'j':
			var group sync.WaitGroup
			group.Add(1)
			group.Wait()
		case 'z':
			time.Sleep(5 * time.Second)
		case 'g':
			for range time.Tick(time.Second) {
				runtime.GC()
			}
		case 'd':
			descend(500)
			continue
		case 'q':
			for count := 0; count < 30; count++ {
				go func() {
					for ; ; locks[0].Unlock() {
						locks[0].Lock()
						time.Sleep(50 * time.Millisecond)
					}
				}()
			}
		case 'x':
			os.Exit(0)
		}
		time.Sleep(time.Millisecond)
	}
}

// Grows the stack, so that the collector will move it, and leaves pointers into it behind.
//
//go:noinline
func descend(depth int) int {
	pointers := [8]*int{&depth, &depth, &depth, &depth, &depth, &depth, &depth, &depth}
	if depth == 0 {
		return 0
	}
	return descend(depth-1) + *pointers[depth%8]
}

func serve(socket *net.UDPConn, slots [4]chan bool) {
	for buffer := make([]byte, 1100); ; {
		_, from, _ := socket.ReadFromUDP(buffer)
		if buffer[0] != 0 {
			slots[buffer[1]] <- true
			continue
		}
		for buffer[0] = 1; buffer[0] <= 4; buffer[0]++ {
			socket.WriteToUDP(buffer, from)
		}
	}
}

func ask(socket *net.UDPConn, slots [4]chan bool, peer *net.UDPAddr, count int) {
	var group sync.WaitGroup
	var parts int32
	for slot := range slots {
		group.Add(1)
		go func(slot int) {
			defer group.Done()
			for left := count; left > 0; left-- {
				request := make([]byte, 100, 4<<10)
				garbage.Store(request)
				request[1] = byte(slot)
				rand.Read(request[2:10])
				socket.WriteToUDP(request, peer)
				for got, expired := 0, time.After(500*time.Millisecond); got < 4; got++ {
					select {
					case <-slots[slot]:
						atomic.AddInt32(&parts, 1)
					case <-expired:
						got = 4
					}
				}
			}
		}(slot)
	}
	runtime.GC()
	group.Wait()
	var order []int
	for key := range map[int]bool{1: true, 2: true, 3: true, 4: true, 5: true} {
		order = append(order, key)
	}
	fmt.Printf("done %d %v %p %s\n", parts, order, &order, time.Now().UTC())
}
