package main

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"fernmoor.example/reweave/api"
)

// lns is a network server that knows its meters' counters. It acknowledges first, and drops a frame that its meter's next has overtaken.
type lns struct {
	address string
	down    atomic.Bool
	// With choosy it answers only the gateways that the rig has, as The Things Stack answers only those that are registered.
	choosy  atomic.Bool
	ignored atomic.Uint64 // a gateway

	mu     sync.Mutex
	euis   map[uint32]uint64
	latest map[uint64]uint32
	got    map[key][]arrival
}

type arrival struct {
	at      time.Time
	gateway uint64
	used    bool
}

// lns follows the last addMeters.
func (r *rig) lns() *lns {
	s := &lns{address: r.address(), euis: map[uint32]uint64{}, latest: map[uint64]uint32{}, got: map[key][]arrival{}}
	for _, m := range r.meters {
		s.euis[uint32(m.session.Addr)] = m.eui
	}
	conn := must(net.ListenUDP("udp", must(net.ResolveUDPAddr("udp", s.address))))
	conn.SetReadBuffer(4 << 20)
	go func() {
		for buf := make([]byte, 65535); ; {
			n, from, _ := conn.ReadFromUDP(buf)
			gateway := binary.BigEndian.Uint64(buf[4:])
			if n < 12 || s.down.Load() || gateway == s.ignored.Load() || s.choosy.Load() && gateway>>16 != gatewayEUI(0)>>16 {
				continue
			}
			var push struct{ Rxpk []struct{ Data []byte } }
			if buf[3] == 2 {
				conn.WriteToUDP([]byte{buf[0], buf[1], buf[2], 4}, from)
			} else if buf[3] == 0 && json.Unmarshal(buf[12:n], &push) == nil {
				conn.WriteToUDP([]byte{buf[0], buf[1], buf[2], 1}, from)
				for _, rxpk := range push.Rxpk {
					s.take(gateway, rxpk.Data)
				}
			}
		}
	}()
	return s
}

func (s *lns) take(gateway uint64, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(data) < 12 {
		return
	}
	if eui, known := s.euis[binary.LittleEndian.Uint32(data[1:])]; known {
		k := key{eui, uint32(binary.LittleEndian.Uint16(data[6:]))}
		s.got[k] = append(s.got[k], arrival{time.Now(), gateway, k.fcnt > s.latest[eui]})
		s.latest[eui] = max(s.latest[eui], k.fcnt)
	}
}

func (s *lns) arrivals(k key) []arrival {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.got[k]
}

func (s *lns) count() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.got)
}

const forwarderGroups = 63000

type forwarder struct {
	*proc
	r     *rig
	group int
	name  string
	args  []string
}

func (r *rig) forwarder(n int, server string, flags ...string) *forwarder {
	return (&forwarder{r: r, group: forwarderGroups + n, name: fmt.Sprintf("forwarder-%d.log", n), args: append([]string{"forward", "network-server", server}, flags...)}).start()
}

func (f *forwarder) start() *forwarder {
	f.proc = f.r.spawn(f.name, f.group, f.r.command(f.args...))
	return f
}

func (f *forwarder) log() string { return f.r.log(f.name) }

func (f *forwarder) await(text string) *forwarder {
	need(until(30*time.Second, func() bool { return strings.Contains(f.log(), text) }), "no "+text+" in: "+f.log())
	return f
}

// mute drops all the UDP that it sends.
func (f *forwarder) mute() string { return fmt.Sprintf("meta skgid %d meta l4proto udp drop", f.group) }

// inDoubt are the readings that the only consumer has in doubt.
func (r *rig) inDoubt() map[key]bool {
	doubts := map[key]bool{}
	for _, span := range r.consumer().InDoubt {
		check(r.admin.Replay(bg, span, func(b *api.ReadingBatch) error {
			for _, reading := range b.Readings {
				doubts[key{reading.DevEui, reading.Fcnt}] = true
			}
			return nil
		}))
	}
	return doubts
}

func (r *rig) consumer() *api.Consumer {
	return must(r.admin.GetConsumer(bg, must(r.admin.ConsumerNames(bg))[0]))
}
