package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// hub is this program's address. It routes between the machines, and drops what passes between the pairs in a set.
const hub = "10.9.0.254"

func startNetwork() {
	must(shell(`ip link set lo up; ip addr add %s/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward
		nft 'add table f; add set f cut { type ipv4_addr . ipv4_addr; }
			add chain f in { type filter hook prerouting priority 0; }; add rule f in ip saddr . ip daddr @cut drop
			add chain f out { type filter hook output priority 0; }; add rule f out ip saddr . ip daddr @cut drop'`, hub))
}

// cut drops all that some hosts send to some others, until heal is called.
func cut(from, to []string) (heal func()) {
	var pairs []string
	for _, a := range from {
		for _, b := range to {
			if a != b {
				pairs = append(pairs, a+" . "+b)
			}
		}
	}
	set := "element f cut { " + strings.Join(pairs, ", ") + " }"
	must(shell("nft 'add %s'", set))
	return func() { must(shell("nft 'add %s; delete %[1]s'", set)) }
}

func shell(format string, args ...any) (string, error) {
	commands := fmt.Sprintf(format, args...)
	out, err := exec.Command("sh", "-ec", commands).CombinedOutput()
	log.Printf("%v: %s\n%s", now(), commands, out)
	if err != nil {
		err = fmt.Errorf("%s: %w: %s", commands, err, out)
	}
	return string(out), err
}

// machine is a network namespace that runs one of the product's processes. One goroutine at a time may use it.
type machine struct {
	rec              *record
	name, host, args string
	process          *os.Process
	ended            chan struct{}
	mayEnd           atomic.Bool
}

var machines int

func newMachine(rec *record, name string) *machine {
	machines++
	m := &machine{rec: rec, name: name, host: fmt.Sprint("10.9.0.", machines)}
	must(shell(`H=%s V=v%d HUB=%s; ip netns add $H; ip link add $V up type veth peer name e netns $H; ip route add $H dev $V
		ip -n $H link set lo up; ip -n $H link set e up; ip -n $H addr add $H peer $HUB dev e; ip -n $H route add default via $HUB`,
		m.host, machines, hub))
	return m
}

func (m *machine) start() {
	log.Printf("%v: start %s", now(), m.name)
	cmd := exec.Command("sh", "-c", fmt.Sprintf("exec nsenter --net=/run/netns/%s %s %s >>%s.out 2>>%[4]s.log", m.host, *program, m.args, m.name))
	cmd.Env = append(cmd.Environ(), "GOMAXPROCS=2") // Otherwise each sizes its work for all the cores that they share.
	try(cmd.Start())
	ended := make(chan struct{})
	m.process, m.ended = cmd.Process, ended
	m.mayEnd.Store(false)
	go func() {
		defer close(ended)
		if err := cmd.Wait(); !m.mayEnd.Load() {
			m.rec.mishap("%s ended by itself: %v: %s", m.name, err, must(shell("tail -n 2 %s.log", m.name)))
		}
	}()
}

func (m *machine) signal(s syscall.Signal) {
	log.Printf("%v: %s is %v", now(), m.name, s)
	_ = m.process.Signal(s) // If it has ended by itself, the record says so.
}

func (m *machine) end(s syscall.Signal) {
	m.mayEnd.Store(true)
	m.signal(s)
	select {
	case <-m.ended:
	case <-time.After(time.Minute):
		panic(m.name + " did not stop in a minute")
	}
}

// Each of these faults returns the function that ends it.

func (m *machine) kill() func() { m.end(syscall.SIGKILL); return m.start }
func (m *machine) stop() func() { m.end(syscall.SIGTERM); return m.start }

func (m *machine) freeze() func() {
	m.signal(syscall.SIGSTOP)
	return func() { m.signal(syscall.SIGCONT) }
}

func (m *machine) cutFrom(hosts ...string) func() {
	out, in := cut([]string{m.host}, hosts), cut(hosts, []string{m.host})
	return func() { out(); in() }
}

// supervise starts the process again each time that it ends, until ctx does.
func (m *machine) supervise(ctx context.Context) {
	for {
		m.mayEnd.Store(true)
		select {
		case <-m.ended:
			m.start()
		case <-ctx.Done():
			m.mayEnd.Store(false)
			return
		}
	}
}
