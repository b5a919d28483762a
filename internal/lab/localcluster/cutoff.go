package localcluster

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os/exec"
	"slices"
)

// Separable returns specs that put each of so many nodes on a loopback address of its own, which CutOff needs.
// It refuses outside a network namespace that has only loopback, so that no rule is left in a real firewall.
func Separable(nodes int) ([]NodeSpec, error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(interfaces, func(i net.Interface) bool { return i.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp }) {
		return nil, errors.New("cutting a node off needs a network namespace of its own: start a shell with 'unshare -rn', and run 'ip link set lo up' in it")
	}
	const port = 7400
	specs, ip := make([]NodeSpec, nodes), netip.MustParseAddr("127.0.1.0")
	for i := range specs {
		ip = ip.Next()
		specs[i].Address = netip.AddrPortFrom(ip, port).String()
	}
	return specs, nil
}

// CutOff drops every packet between a node and its peers, until Reconnect. Stations and consumers still reach it.
// The packets are dropped on arrival, so a sender gets no error, as on a real network. It needs the program nft.
func (c *Cluster) CutOff(n *Node) error {
	host := func(n *Node) string {
		host, _, _ := net.SplitHostPort(n.Address) // it has been listened on
		return host
	}
	script := "add table ip cut; add chain ip cut in { type filter hook input priority 0; };"
	for _, peer := range c.Nodes() {
		if peer == n {
			continue
		}
		if host(peer) == host(n) {
			return fmt.Errorf("nodes %d and %d share an IP address, so they cannot be parted: use a new cluster", n.ID, peer.ID)
		}
		script += fmt.Sprintf("add rule ip cut in ip saddr . ip daddr { %[1]s . %[2]s, %[2]s . %[1]s } drop;", host(n), host(peer))
	}
	return nft(script)
}

// Reconnect undoes every CutOff, of which there must have been one.
func (c *Cluster) Reconnect() error { return nft("delete table ip cut") }

func nft(script string) error {
	if out, err := exec.Command("nft", script).CombinedOutput(); err != nil {
		return fmt.Errorf("nft: %w: %s", err, out)
	}
	return nil
}
