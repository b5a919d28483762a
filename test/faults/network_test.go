//go:build faults && linux

package faults

import (
	"fmt"
	"slices"
)

// clientsIP is where stations, consumers and admins connect from.
const clientsIP = "127.0.0.1"

// link is one direction between two IP addresses.
type link struct{ from, to string }

// cut drops every packet on some links, all from the same moment, until heal.
// They are dropped on arrival, so a sender gets no error, as on a real network.
func (r *rig) cut(links ...link) { r.lose(100, links...) }

// lose drops a percentage of the packets on some links, until heal.
func (r *rig) lose(percent int, links ...link) {
	script := "add table ip rig; add chain ip rig in { type filter hook input priority 0; };"
	for _, l := range links {
		script += fmt.Sprintf("add rule ip rig in ip saddr %s ip daddr %s numgen random mod 100 <= %d drop;", l.from, l.to, percent-1)
	}
	r.command("nft", script)
	r.note("lose %d%% on %v", percent, links)
}

func (r *rig) heal() {
	r.command("nft", "delete table ip rig")
	r.note("healed")
}

// toPeers lists the links from a node to the others.
func (n *node) toPeers() (links []link) {
	for _, peer := range n.rig.nodes {
		if peer != n {
			links = append(links, link{n.ip(), peer.ip()})
		}
	}
	return links
}

func reversed(links []link) (back []link) {
	for _, l := range links {
		back = append(back, link{l.to, l.from})
	}
	return back
}

func bothWays(links ...link) []link { return slices.Concat(links, reversed(links)) }

// outage is a way to lose one node, with the way to get it back.
type outage struct {
	name       string
	begin, end func(*node)
}

// strike has a node out while something happens. A running
// cluster's faults come from outside.
func (r *rig) strike(o outage, during func()) {
	if n := r.shuffled()[0]; attached() {
		during()
	} else {
		o.begin(n)
		during()
		o.end(n)
	}
}

func cutting(name string, links func(*node) []link) outage {
	return outage{name, func(n *node) { n.rig.cut(links(n)...) }, func(n *node) { n.rig.heal() }}
}

var (
	killed   = outage{"killed", func(n *node) { n.rig.kill(n) }, (*node).start}
	paused   = outage{"paused", (*node).pause, (*node).resume}
	isolated = cutting("isolated", func(n *node) []link { return bothWays(append(n.toPeers(), link{n.ip(), clientsIP})...) })
	// In the next three, stations and consumers still reach the node.
	cutFromPeers = cutting("cut-from-peers", func(n *node) []link { return bothWays(n.toPeers()...) })
	mute         = cutting("mute", (*node).toPeers)
	deaf         = cutting("deaf", func(n *node) []link { return reversed(n.toPeers()) })
	// unhearing can send to everyone, and hears neither peers nor stations.
	unhearing = cutting("unhearing", func(n *node) []link { return append(reversed(n.toPeers()), link{clientsIP, n.ip()}) })
	// oneLinkCut parts the node from the next one. Both still reach the third.
	oneLinkCut = cutting("one-link-cut", func(n *node) []link {
		nodes := n.rig.nodes
		return bothWays(link{n.ip(), nodes[int(n.id)%len(nodes)].ip()})
	})

	outages = []outage{killed, paused, isolated, cutFromPeers, mute, deaf}
)
