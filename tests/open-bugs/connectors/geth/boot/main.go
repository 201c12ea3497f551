// go-ethereum's discv5, as its bootnode runs it. Usage: boot ADDRESS SECRET BOOTNODES DATABASE DEFECT
package main

import (
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/p2p/discover"
	"github.com/ethereum/go-ethereum/p2p/enode"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A socket with a planted defect.
type faulty struct {
	*net.UDPConn
	defect string
}

// Only a challenge has this length.
const challenge = 63

func (it faulty) ReadFromUDPAddrPort(buffer []byte) (int, netip.AddrPort, error) {
	for {
		length, from, err := it.UDPConn.ReadFromUDPAddrPort(buffer)
		if length == challenge && it.defect == "misreads-challenges" {
			// The bytes of the challenge are wrong, so its handshake has the wrong signature and keys.
			buffer[45] ^= 1
		}
		if length != challenge || it.defect != "ignores-challenges" {
			return length, from, err
		}
	}
}

func (it faulty) WriteToUDPAddrPort(packet []byte, to netip.AddrPort) (int, error) {
	if it.defect == "drops-long-parts" && len(packet) > 900 || it.defect == "never-challenges" && len(packet) == challenge {
		return len(packet), nil
	}
	return it.UDPConn.WriteToUDPAddrPort(packet, to)
}

func main() {
	address, key := must(net.ResolveUDPAddr("udp4", os.Args[1])), must(crypto.HexToECDSA(os.Args[2]))
	var bootnodes []*enode.Node
	for _, text := range strings.FieldsFunc(os.Args[3], func(c rune) bool { return c == ',' }) {
		bootnodes = append(bootnodes, must(enode.Parse(enode.ValidSchemes, text)))
	}
	local := enode.NewLocalNode(must(enode.OpenDB(os.Args[4])), key)
	local.SetStaticIP(address.IP)
	local.SetFallbackUDP(address.Port)
	socket := must(net.ListenUDP("udp4", &net.UDPAddr{Port: address.Port}))
	must(discover.ListenV5(faulty{socket, os.Args[5]}, local, discover.Config{PrivateKey: key, Bootnodes: bootnodes}))
	for {
		time.Sleep(time.Hour)
	}
}
