// Package health judges a cluster from its status, and says what an operator
// should do about it. The status command and the dashboard both show its Report.
package health

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/fitness"
	"fernmoor.example/reweave/internal/cluster/topology"
)

// State is a verdict on the cluster or one of its groups.
type State string

// The states, from best to worst.
const (
	Healthy State = "healthy"
	// Degraded means that every group serves, yet something needs attention.
	Degraded State = "degraded"
	// Unavailable means that a group refuses work, for want of a leader, of commits or of disk space.
	Unavailable State = "unavailable"
)

// Report is version 1 of what `reweave status --json` prints.
type Report struct {
	Version  int       `json:"version"`
	State    State     `json:"state"`
	Problems []Problem `json:"problems"`
	// Acknowledged are the problems that an operator knows of. They do not count towards the state.
	Acknowledged []Problem  `json:"acknowledged,omitempty"`
	Nodes        []Node     `json:"nodes"`
	Groups       []Group    `json:"groups"`
	Shards       Shards     `json:"shards"`
	Consumers    []Consumer `json:"consumers"`
	Totals       Totals     `json:"totals"`
	Margin
	// Room is how many times its present load the cluster could take at least, with any one node down. It is 0 if none may fail, or that is unknown.
	Room float64 `json:"room_with_one_down"`
	// Level is that of the formats which the cluster has taken up.
	Level uint32 `json:"level"`
	// CrowdedZones are those whose loss would stop some groups.
	CrowdedZones []topology.Crowding `json:"crowded_zones,omitempty"`
	// TroubledMeters are some of those whose frames give no readings.
	TroubledMeters []TroubledMeter `json:"troubled_meters,omitempty"`
	// FaultyStations are those that may need a crew.
	FaultyStations []StationFault `json:"faulty_stations,omitempty"`
	// SecondPass is zero until the cluster has one.
	SecondPass SecondPass `json:"second_pass,omitzero"`
	// Backlog is zero unless stations are sending their spools.
	Backlog Backlog `json:"backlog,omitzero"`
	// Spools are those of the stations whose agents have told of them in the last day.
	Spools Spools `json:"spools,omitempty"`
	// Unadmitted are the credentials that have connected lately, and are refused since a restore or an accepted loss.
	Unadmitted []Unadmitted `json:"unadmitted,omitempty"`
	// Resending is nil unless the cluster has been restored in the last week.
	Resending *Resending `json:"resending,omitempty"`
	// Rotation is nil unless one is under way.
	Rotation *Rotation `json:"rotation,omitempty"`
	// ReadingBytes are the lengths that meters' readings may have.
	ReadingBytes []uint32 `json:"reading_bytes"`
	WrongDeliveries
}

// Node describes one node. If Error is set, the fields after it are not.
type Node struct {
	ID      uint32 `json:"id"`
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// State is up, not ready, draining, weak, slow or down. A weak node has given up some of its leaders.
	// A slow one has given up all, has a disk that counts as failed, or runs but gave no status in time.
	State              string    `json:"state"`
	Error              string    `json:"error,omitempty"`
	Version            string    `json:"version"`
	Level              uint32    `json:"level"` // the newest level of formats that it reads
	UptimeS            float64   `json:"uptime_s"`
	Replicas           int       `json:"replicas"`
	Leads              int       `json:"leads"`
	Stations           uint32    `json:"stations"`
	ResidentBytes      uint64    `json:"resident_bytes"`
	DiskFreeBytes      uint64    `json:"disk_free_bytes"`
	DiskTotalBytes     uint64    `json:"disk_total_bytes"`
	CertificateExpires time.Time `json:"certificate_expires,omitzero"`
	Pace               *Pace     `json:"pace,omitempty"`
	// ReplicaShare is under 1 for a node that holds fewer replicas than the others, since it has long been slow.
	ReplicaShare float64 `json:"replica_share"`
}

// Consumer is a registered consumer.
type Consumer struct {
	Name string `json:"name"`
	// Lag is the readings that it has yet to confirm or settle, and InDoubt the latter.
	Lag     uint64 `json:"lag_readings"`
	InDoubt uint64 `json:"in_doubt_readings"`
	// Kept is the readings that cannot be deleted, which are all from the first of those on.
	Kept uint64 `json:"kept_readings"`
	// AwaitsSettling says that some shard sends it nothing more, since too many spans are in doubt.
	AwaitsSettling bool `json:"awaits_settling,omitempty"`
	// Missed says which readings a restore or an accepted loss may have taken before it had read them.
	Missed []string `json:"missed,omitempty"`
	// Forwarders are those that run under its name.
	Forwarders []Forwarder `json:"forwarders,omitempty"`
}

// Assess judges the cluster. Stations that are gone, and a rotation, show only in a status with detail.
func Assess(status *api.ClusterStatus, now time.Time) Report {
	r := Report{Version: 1, State: Healthy, Nodes: []Node{}, Groups: groupsOf(status)}
	r.Level, r.ReadingBytes = status.Topology.GetLevel(), topology.ReadingBytes(status.Topology)
	for _, s := range status.Nodes {
		r.Nodes = append(r.Nodes, nodeOf(s, status.Topology))
		r.SecondPass.add(s.SecondPass)
		r.Backlog.add(s.Backlog)
		r.noteRisk(s)
	}
	slices.SortFunc(r.Nodes, func(a, b Node) int { return cmp.Compare(a.ID, b.ID) })

	r.Shards, r.Margin = shardsOf(r.Groups, status), marginOf(r.Groups, status.Topology)

	r.Room = roomOf(r.Nodes, r.Margin, status.Topology)

	r.Totals, r.Consumers = totalsOf(status), consumersOf(r.Groups)
	for i, c := range r.Consumers {
		r.Consumers[i].Forwarders = forwardersOf(status, c.Name)
		for _, period := range topology.ForgotFor(status.Topology, c.Name) {
			r.Consumers[i].Missed = append(r.Consumers[i].Missed, Missed(period))
		}
	}
	r.Unadmitted, r.Spools = unadmittedOf(status), spoolsOf(status, now)
	r.Rotation, r.CrowdedZones = rotationOf(status), topology.Crowded(status.Topology)
	r.TroubledMeters, r.Resending = troubledMeters(status), resendingOf(status, now)
	alarms := AlarmsOf(status.Topology, now)
	stations := stationsOf(status, now)
	traffic := trafficProblems(status, r, stations, alarms, now)
	r.Problems = slices.Concat(problemsOf(r, status, now), upgradeProblems(r), zoneProblems(r, status.Topology), r.Rotation.problems(), traffic, r.Spools.problems())
	r.Problems, r.Acknowledged = alarms.sift(r.Problems)
	r.addStationFaults(stations, alarms)
	if r.Problems == nil {
		r.Problems = []Problem{} // a list in JSON too
	}
	r.judge()
	return r
}

func consumersOf(groups []Group) []Consumer {
	byName := map[string]Consumer{}
	for _, g := range groups {
		for _, c := range g.Furthest.GetConsumers() {
			sum := byName[c.Name]
			owed, kept := c.Owed(g.Furthest.Totals)
			byName[c.Name] = Consumer{Name: c.Name, Lag: sum.Lag + owed, InDoubt: sum.InDoubt + c.InDoubt, Kept: sum.Kept + kept, AwaitsSettling: sum.AwaitsSettling || c.AwaitsSettling}
		}
	}
	all := slices.AppendSeq([]Consumer{}, maps.Values(byName))
	slices.SortFunc(all, func(a, b Consumer) int { return strings.Compare(a.Name, b.Name) })
	return all
}

// OfNodes leaves out the problems of meters, stations and consumers, an upgrade that is under way, zones and weak nodes:
// what is left is a reason to stop no node.
func (r Report) OfNodes() Report {
	r.Problems = slices.DeleteFunc(slices.Clone(r.Problems), Problem.sparesNodes)
	r.Acknowledged = nil
	r.judge()
	return r
}

func (p Problem) sparesNodes() bool {
	return p.Traffic || p.Upgrade || p.Kind == zoneMajority || p.Kind == nodeWeak
}

func (r *Report) judge() {
	r.State = Healthy
	if slices.ContainsFunc(r.Problems, func(p Problem) bool { return p.State == Unavailable }) {
		r.State = Unavailable
	} else if len(r.Problems) > 0 {
		r.State = Degraded
	}
}

// Answering counts the nodes that gave their status.
func (r Report) Answering() (nodes int) {
	for _, n := range r.Nodes {
		if n.Error == "" {
			nodes++
		}
	}
	return nodes
}

func nodeOf(s *api.NodeStatus, top *api.Topology) Node {
	var listed *api.Node
	for _, n := range top.GetNodes() {
		if n.Id == s.Id {
			listed = n
		}
	}
	n := Node{
		ID: s.Id, Address: listed.GetAddress(), Zone: listed.GetZone(), State: "up", Error: s.Error,
		Version: s.Version, UptimeS: s.UptimeS, Replicas: len(s.Replicas), Stations: s.StationConnections,
		ResidentBytes: s.ResidentBytes, DiskFreeBytes: s.DiskFreeBytes, DiskTotalBytes: s.DiskTotalBytes,
		Pace: PaceOf(s), ReplicaShare: float64(topology.Share(listed)) / topology.FullShare,
	}
	switch {
	case s.Slow != nil, tooSlowToSpare(s):
		n.State = "slow"
	case s.Error != "":
		n.State = "down"
	case listed.GetState() == api.NodeState_NODE_STATE_DRAINING:
		n.State = "draining"
	case !s.Ready:
		n.State = "not ready"
	case reliefOf(s).Weight() < fitness.FullWeight:
		n.State = "weak"
	}
	if s.Error == "" {
		n.Level = s.Level
	}
	if s.CertificateExpiresUnix != 0 {
		n.CertificateExpires = time.Unix(s.CertificateExpiresUnix, 0).UTC()
	}
	for _, replica := range s.Replicas {
		if replica.Leader == s.Id && isCurrent(replica) {
			n.Leads++
		}
	}
	return n
}
