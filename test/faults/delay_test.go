//go:build faults && linux

package faults

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// delay holds each packet on some links for least to most, keeping their order.
// Not every kernel has netem, so they are routed through a TUN device.
func (r *rig) delay(least, most time.Duration, links ...link) (undo func()) {
	return r.delayCounting(new(atomic.Int64), least, most, links...)
}

var delayLines atomic.Int32

// delayCounting also adds up the packets' bytes, with their IP headers.
func (r *rig) delayCounting(bytes *atomic.Int64, least, most time.Duration, links ...link) (undo func()) {
	table := strconv.Itoa(int(1000 + delayLines.Add(1)))
	name := "delay" + table
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	r.must(err)
	request, err := unix.NewIfreq(name)
	r.must(err)
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	r.must(unix.IoctlIfreq(fd, unix.TUNSETIFF, request))
	tun := os.NewFile(uintptr(fd), name)
	for setting, value := range map[string]string{"route_localnet": "1", "accept_local": "1", "rp_filter": "0"} {
		r.must(os.WriteFile(fmt.Sprintf("/proc/sys/net/ipv4/conf/%s/%s", name, setting), []byte(value), 0))
	}
	r.command("ip", "link", "set", name, "mtu", "65535", "txqueuelen", "10000", "up")
	r.command("ip", "route", "add", "default", "dev", name, "table", table)

	type packet struct {
		bytes []byte
		due   time.Time
	}
	held, count := make(chan packet, 1<<16), 0
	var line sync.WaitGroup
	line.Go(func() {
		defer close(held)
		for buffer := make([]byte, 1<<16); ; count++ {
			size, err := tun.Read(buffer)
			if err != nil {
				return // closed
			}
			bytes.Add(int64(size))
			held <- packet{slices.Clone(buffer[:size]), time.Now().Add(least + rand.N(most-least))}
		}
	})
	line.Go(func() {
		for p := range held {
			time.Sleep(time.Until(p.due))
			_, _ = tun.Write(p.bytes) // a packet may be lost
		}
	})
	rules := func(verb string) {
		for _, l := range links {
			r.command("ip", "rule", verb, "priority", "1", "iif", "lo", "from", l.from, "to", l.to, "table", table)
		}
	}
	rules("add")
	r.note("delay %v to %v on %v", least, most, links)
	return func() {
		rules("delete")
		time.Sleep(most)
		r.must(tun.Close())
		line.Wait()
		r.note("no more delay, after %d packets", count)
		if count < 100 {
			r.Error("the links' packets were not delayed")
		}
	}
}
