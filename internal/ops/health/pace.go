package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// Pace says how well a node keeps up. One of release 0.7 gives none.
type Pace struct {
	// WaitS is the time that a report has lately lost at the node: the longest of the three after it.
	WaitS     float64 `json:"wait_s"`
	CPUWaitS  float64 `json:"cpu_wait_s"`
	DiskWaitS float64 `json:"disk_wait_s"`
	LinkWaitS float64 `json:"link_wait_s"`
	// Slow is cpu, disk or link while the node leaves work to the others. LeadShare is the part of its leaders that it keeps.
	Slow      string  `json:"slow,omitempty"`
	LeadShare float64 `json:"lead_share"`
	// These are 0 if they are unknown.
	CoresUsed      float64 `json:"cores_used"`
	CoresAvailable float64 `json:"cores_available"`
	MemoryBytes    uint64  `json:"memory_bytes"`
}

// Cause names a resource as status and the metrics do.
func Cause(r api.Resource) string {
	return map[api.Resource]string{api.Resource_RESOURCE_CPU: "cpu", api.Resource_RESOURCE_DISK: "disk", api.Resource_RESOURCE_LINK: "link"}[r]
}

func reliefOf(s *api.NodeStatus) fitness.Relief {
	return fitness.ReliefOf(cmp.Or(s.Pace.GetRelief(), s.Slow.GetRelief()))
}

// PaceOf returns nil for a node that told nothing of it.
func PaceOf(s *api.NodeStatus) *Pace {
	p, relief := s.Pace, reliefOf(s)
	if p == nil {
		return nil
	}
	return &Pace{
		WaitS: max(p.CpuWaitS, p.DiskWaitS, p.LinkWaitS), CPUWaitS: p.CpuWaitS, DiskWaitS: p.DiskWaitS, LinkWaitS: p.LinkWaitS,
		Slow: Cause(relief.Cause), LeadShare: float64(relief.Weight()) / fitness.FullWeight,
		CoresUsed: p.CoresUsed, CoresAvailable: p.CoresAvailable, MemoryBytes: p.MemoryBytes,
	}
}

// tooSlowToSpare says that every commit which needed the node would wait for it, whether or not a peer could take its work.
func tooSlowToSpare(s *api.NodeStatus) bool {
	return reliefOf(s).Weight() == 0 || s.Pace.GetDiskWaitS() >= fitness.FailedDisk.Seconds()
}

// nodeWeak is the kind of problem of a node that keeps up with a part of its leaders.
const nodeWeak = "node_weak"

var slowness = map[api.Resource]struct{ what, do string }{
	api.Resource_RESOURCE_CPU:  {"is short of CPU", "Look for other programs, a CPU limit or a busy host, or give it a larger machine."},
	api.Resource_RESOURCE_DISK: {"has a slow or failing disk", "Mend the disk, or replace the node."},
	api.Resource_RESOURCE_LINK: {"has a much slower network link than the others", "Mend its link."},
}

// slowProblem is for a node that gives no status in time, has given up leaders, or has a disk that counts as failed.
func slowProblem(n Node, s *api.NodeStatus) (p Problem, found bool) {
	relief := reliefOf(s)
	p = Problem{Kind: "node_slow", subject: fmt.Sprint(n.ID), State: Degraded, Risk: Safe, Data: allStored}
	if s.Pace != nil {
		p.Details = []string{fmt.Sprintf("a report waits %s for its CPU, %s for its disk and %s for its link", wait(s.Pace.CpuWaitS), wait(s.Pace.DiskWaitS), wait(s.Pace.LinkWaitS))}
	} else {
		p.Details = []string{n.Error}
	}
	name, why := fmt.Sprintf("Node %d (%s)", n.ID, n.Address), slowness[relief.Cause]
	const hold = " Stop no other node meanwhile."
	switch {
	case relief.Weight() == 0:
		p.What, p.Do = fmt.Sprintf("%s %s, so the others have taken its work.", name, why.what), why.do+hold
	case s.Slow != nil:
		p.What, p.Do = name+" runs, but is slow to give its status, so its replicas and stations are not counted.", "Check its load and its links."+hold
	case tooSlowToSpare(s):
		why = slowness[api.Resource_RESOURCE_DISK]
		p.What, p.Do = fmt.Sprintf("%s %s.", name, why.what), why.do+hold
	case relief.Weight() < fitness.FullWeight:
		p.Kind, p.What, p.Do = nodeWeak, fmt.Sprintf("%s %s, so the others have taken its stations and some of its shards.", name, why.what), why.do
	default:
		return p, false
	}
	return p, true
}

// paceNotes are for the nodes that have given up work, but lead their share of what they hold.
func (r Report) paceNotes() string {
	var notes strings.Builder
	for _, n := range r.Nodes {
		if n.Pace != nil && n.Pace.Slow != "" && n.Pace.LeadShare == 1 {
			fmt.Fprintf(&notes, "\nNote: node %d is short of CPU, so the others have taken its stations, searches and readers.\n", n.ID)
		}
		if n.ReplicaShare < 1 {
			fmt.Fprintf(&notes, "\nNote: node %d has long been slower than the others, so it holds %.0f%% of their share of the replicas.\n", n.ID, 100*n.ReplicaShare)
		}
	}
	return notes.String()
}

// roomOf returns how many times its present load the cluster has the cores for, without the node that would be missed most.
// It errs low, since a report costs less in a busier cluster. It is 0 if no node can fail, or the cores are unknown.
func roomOf(nodes []Node, m Margin, top *api.Topology) (room float64) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n Node) bool { return n.Error != "" })
	if m.Failures == 0 || slices.ContainsFunc(nodes, func(n Node) bool { return n.Pace == nil || n.Pace.CoresUsed == 0 }) {
		return 0
	}
	var used, available float64
	for _, n := range nodes {
		used, available = used+n.Pace.CoresUsed, available+n.Pace.CoresAvailable
	}
	for i, lost := range nodes {
		needed := used
		if len(topology.Active(top)) <= m.Replicas { // nobody takes its followers, which are about half of its work
			needed -= lost.Pace.CoresUsed / 2
		}
		if without := (available - lost.Pace.CoresAvailable) / needed; i == 0 || without < room {
			room = without
		}
	}
	return room
}

func (r Report) roomRow() string {
	switch {
	case r.Room == 0:
		return ""
	case r.Room < 1:
		return fmt.Sprintf("Room with one node down\tperhaps none: the other nodes are sure to take only %.0f%% of the present load\n", 100*r.Room)
	}
	return fmt.Sprintf("Room with one node down\tat least %s times the present load\n", humanize.FtoaWithDigits(r.Room, 1))
}

// columns returns a node's wait, cores and memory.
func (n Node) columns() string {
	delay, cores, memory := "-", "-", humanize.Bytes(n.ResidentBytes)
	if p := n.Pace; p != nil {
		if delay = wait(p.WaitS); p.Slow != "" {
			delay += " (" + p.Slow + ")"
		}
		if p.CoresAvailable > 0 {
			cores = fmt.Sprintf("%.2f of %s", p.CoresUsed, humanize.FtoaWithDigits(p.CoresAvailable+0.005, 2))
		}
		if p.MemoryBytes > 0 {
			memory += " of " + humanize.Bytes(p.MemoryBytes)
		}
	}
	return delay + "\t" + cores + "\t" + memory
}

func wait(seconds float64) string {
	return time.Duration(seconds * float64(time.Second)).Round(time.Millisecond).String()
}
