package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
)

// firstCPUs are those that this process had before it stood aside.
var firstCPUs = sync.OnceValues(allowedCPUs)

// CPUsFor gives the index-th (from 0) group of n processors. Groups are counted
// from the last allowed processor down, and overlap only once all are given out.
// With n = 0 there is no limit.
func CPUsFor(index, n int) ([]int, error) {
	if n == 0 {
		return nil, nil
	}
	allowed, err := firstCPUs()
	if err != nil {
		return nil, err
	}
	cpus := make([]int, min(n, len(allowed)))
	for i := range cpus {
		cpus[i] = allowed[len(allowed)-1-(index*len(cpus)+i)%len(allowed)]
	}
	return cpus, nil
}

// StandAside keeps this process off the processors to which running nodes are confined,
// if that leaves it as many as a node has.
func (c *Cluster) StandAside() error {
	if c.config.CoresPerNode == 0 {
		return nil
	}
	all, err := firstCPUs()
	if err != nil {
		return err
	}
	spare := slices.DeleteFunc(slices.Clone(all), func(cpu int) bool {
		return slices.ContainsFunc(c.Nodes(), func(n *Node) bool { return n.Running() && slices.Contains(n.CPUs, cpu) })
	})
	if len(spare) < c.config.CoresPerNode {
		spare = all
	}
	return confineSelf(spare)
}

// KeepOff keeps this process off some processors, if it has others, until back is called.
func KeepOff(cpus []int) (back func() error, err error) {
	all, err := firstCPUs()
	if spare := slices.DeleteFunc(slices.Clone(all), func(cpu int) bool { return slices.Contains(cpus, cpu) }); len(spare) > 0 {
		err = confineSelf(spare)
	}
	return func() error { return confineSelf(all) }, err
}

// handedOut holds, for each address that FreeAddress has returned, a UDP socket
// on a port that stands for it. That keeps other processes from choosing the
// same address, before its node has started or while it is down.
var handedOut sync.Map

// FreeAddress finds a loopback address on which nothing listens. Its port lies
// below those that the kernel picks by itself, or one of a run's thousands of
// connections could take it while its node is down.
func FreeAddress() (string, error) {
	const lowest, count = 10_000, 22_000
	var err error
	for range 100 {
		port := lowest + rand.IntN(count)
		address := fmt.Sprintf("127.0.0.1:%d", port)
		var claim net.PacketConn
		claim, err = net.ListenPacket("udp", fmt.Sprintf("127.0.0.1:%d", port+count))
		if err != nil {
			continue
		}
		handedOut.Store(address, claim)
		var l net.Listener
		l, err = net.Listen("tcp", address)
		if err == nil {
			return address, l.Close()
		}
	}
	return "", fmt.Errorf("no free loopback port: %w", err)
}
