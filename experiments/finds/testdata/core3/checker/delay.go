package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// startDelay routes all packets between nodes through a TUN device, which holds each for half of the round trip.
func (s *site) startDelay() error {
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq("far")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		return err
	}
	tun := os.NewFile(uintptr(fd), "far")
	if out, err := exec.Command("sh", "-ec", `cd /proc/sys/net/ipv4; echo 1 >ip_forward
		for d in all br0 far; do echo 0 >conf/$d/rp_filter; echo 0 >conf/$d/send_redirects; done
		ip link set far mtu 60000 txqueuelen 10000 up; ip route add default dev far table 100
		ip rule add iif br0 to 10.9.0.0/25 table 100`).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	type packet struct {
		bytes []byte
		due   time.Time
	}
	held := make(chan packet, 1<<16)
	go func() {
		for buffer := make([]byte, 1<<16); ; {
			size, err := tun.Read(buffer)
			if err != nil {
				return
			}
			if rand.Int64N(10000) < s.lose.Load() {
				continue
			}
			held <- packet{slices.Clone(buffer[:size]), time.Now().Add(time.Duration(s.trip.Load()) / 2)}
		}
	}()
	go func() {
		for p := range held {
			time.Sleep(time.Until(p.due))
			_, _ = tun.Write(p.bytes)
		}
	}()
	return nil
}
