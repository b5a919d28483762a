package health

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
)

// Problem is one thing that is wrong, and what to do about it.
type Problem struct {
	// Kind is one of a few fixed names, such as node_down. It labels the problem's metric and alert.
	Kind  string `json:"kind"`
	State State  `json:"state"`
	What  string `json:"what"`
	Risk  Risk   `json:"risk"`
	// Data says in words what becomes of the data.
	Data    string   `json:"data"`
	Details []string `json:"details,omitempty"`
	Do      string   `json:"do,omitempty"`
	// Traffic marks a problem of meters, stations or consumers, and not of the nodes.
	Traffic bool `json:"traffic,omitempty"`
	// Upgrade marks an upgrade that is not final, which need not hold up the next node's restart.
	Upgrade bool `json:"upgrade,omitempty"`
	// Acknowledged is set for those in Report.Acknowledged.
	Acknowledged *Acknowledgement `json:"acknowledged,omitempty"`

	subject string // which node, consumer or type it is about, if several may have its kind
}

// figures are the words of an alert that change while it lasts, with their units.
var figures = regexp.MustCompile(`\d\S*( [kMGT]i?B)?`)

// Identity tells a problem from the others, and stays the same while it lasts.
func (p Problem) Identity() string { return p.Kind + " " + p.subject }

// Risk says whether a problem costs readings.
type Risk string

// The risks, from least to greatest.
const (
	Safe   Risk = "safe"
	AtRisk Risk = "at_risk"
	Losing Risk = "losing"
)

const (
	maxDetails = 6
	spooled    = "Data is at risk if this lasts: stations keep refused reports until their spools are full."
	allStored  = "No data is at risk."
)

// problemsOf lists the problems, the gravest first.
func problemsOf(r Report, status *api.ClusterStatus, now time.Time) []Problem {
	var down, slow []uint32
	for _, n := range r.Nodes {
		switch n.State {
		case "down":
			down = append(down, n.ID)
		case "slow":
			slow = append(slow, n.ID)
		}
	}
	var leaderless, split, full, stalled, behind, moving []Group
	for _, g := range r.Groups {
		// A replica on a node that is down or slow is that node's problem.
		lags := func(node uint32) bool {
			return !slices.Contains(g.Ready, node) && !slices.Contains(down, node) && !slices.Contains(slow, node)
		}
		switch {
		case g.Leader == 0:
			leaderless = append(leaderless, g)
		case g.SplitLost:
			split = append(split, g)
		case g.Full:
			full = append(full, g)
		case g.Stalled:
			stalled = append(stalled, g)
		case slices.ContainsFunc(g.Placed, lags):
			behind = append(behind, g)
		case len(g.leaving) > 0:
			moving = append(moving, g)
		}
	}

	problems := []Problem{}
	if len(leaderless) > 0 {
		p := noLeader(leaderless, down, status.Topology)
		if 2*len(down) >= len(r.Nodes) {
			p.Details = append(p.Details, "This is the view of a node that reaches no majority. If it is only cut off, the others may be serving.")
		}
		problems = append(problems, p)
	}
	if len(split) > 0 {
		problems = append(problems, splitLost(split))
	}
	if len(full) > 0 {
		problems = append(problems, Problem{Kind: "disk_full", State: Unavailable, Risk: AtRisk, Data: spooled,
			What: "Disks are full, so reports for " + nameGroups(full) + " are refused.",
			Do:   "Let the consumers in `reweave consumers list` catch up, or free some space. Service then resumes by itself."})
	}
	if len(stalled) > 0 {
		problems = append(problems, Problem{Kind: "not_committing", State: Unavailable, Details: waits(stalled), Risk: AtRisk, Data: spooled,
			What: "Writes do not commit in " + nameGroups(stalled) + ", so reports are refused.",
			Do:   "A write must reach the disks of most of its group's nodes. Start any node that is down, and check the others' disks, links and load. Service then resumes by itself."})
	}
	problems = append(problems, recoveryProblems(r, status.Topology, now)...)
	for _, n := range r.Nodes {
		s := status.Nodes[slices.IndexFunc(status.Nodes, func(s *api.NodeStatus) bool { return s.Id == n.ID })]
		if p, found := slowProblem(n, s); found {
			problems = append(problems, p)
		}
		if n.State != "down" {
			continue
		}
		p := Problem{Kind: "node_down", subject: fmt.Sprint(n.ID), State: Degraded, What: fmt.Sprintf("Node %d (%s) does not answer.", n.ID, n.Address), Details: []string{n.Error},
			Risk: AtRisk, Data: "Its disk may hold data that the others need."}
		if len(leaderless)+len(stalled) == 0 { // otherwise its disk may be needed
			p.Risk, p.Data = Safe, "No data is lost: the other nodes hold it. Another failure may stop service."
			if r.Failures > 0 {
				p.Data = "No data is lost: the other nodes hold it, and " + r.outlook() + "."
			}
			p.Do = fmt.Sprintf("Start it, and it catches up by itself. If its machine is gone for good, run `reweave cluster replace %d`.", n.ID)
		}
		if survivors := topology.OwnHistory(status.Topology).GetSurvivors(); survivors != nil && !slices.Contains(survivors, n.ID) {
			p.Details = append(p.Details, "If its data is from before the last accepted loss, it can start only with an empty data directory.")
		}
		if hint := NodeNeedsAdmitting(status.Topology, n.ID); hint != "" {
			p.Details = append(p.Details, hint)
		}
		problems = append(problems, p)
	}
	problems = append(problems, linksCut(status)...)
	problems = append(problems, staleBackup(status.Topology.GetBackups(), now)...)
	if len(behind) > 0 {
		problems = append(problems, Problem{Kind: "catching_up", State: Degraded, Details: waits(behind), Risk: Safe, Data: allStored,
			What: "A replica is still catching up in " + nameGroups(behind) + ".",
			Do:   "Wait, and stop no other node until it has."})
	}
	if len(moving) > 0 {
		problems = append(problems, votersLeaving(moving))
	}
	for _, n := range r.Nodes {
		if n.State == "not ready" && len(leaderless)+len(stalled)+len(behind) == 0 {
			problems = append(problems, Problem{Kind: "node_not_ready", subject: fmt.Sprint(n.ID), State: Degraded, What: fmt.Sprintf("Node %d is not ready.", n.ID), Risk: Safe, Data: allStored,
				Do: "It is starting, stopping or out of touch with a leader. If this lasts, read its log."})
		}
	}
	for _, s := range status.Nodes {
		for _, alert := range s.Alerts {
			problems = append(problems, Problem{Kind: "node_alert", subject: fmt.Sprint(s.Id, figures.ReplaceAllString(alert, "")), State: Degraded, What: fmt.Sprintf("Node %d: %s", s.Id, alert),
				Risk: AtRisk, Data: "Data may be at risk until this is dealt with.", Traffic: isAboutTraffic(alert)})
		}
	}
	for _, n := range r.Nodes {
		if !n.CertificateExpires.IsZero() && n.CertificateExpires.Sub(now) < pki.RenewBefore {
			problems = append(problems, Problem{Kind: "certificate_expiring", subject: fmt.Sprint(n.ID), State: Degraded, Risk: Safe, Data: "No data is lost, but the node cannot serve after that day.",
				What: fmt.Sprintf("Node %d's certificate is valid until %s.", n.ID, n.CertificateExpires.Format(time.DateOnly)),
				Do:   "Run `reweave credential renew` on its credential, and copy the file to the node."})
		}
	}
	return problems
}

func splitLost(groups []Group) Problem {
	var holders []uint32
	for _, g := range groups {
		holders = append(holders, g.Placed...)
	}
	slices.Sort(holders)
	return Problem{Kind: "split_lost", State: Unavailable, Risk: AtRisk, Data: spooled,
		What: "Nodes that were given up as lost had split " + nameGroups(groups) + ", and the cluster lacks the children. Those meters' reports are refused, and readers fail.",
		Do: "Accept the loss again: " +
			"stop " + nameNumbers("node", slices.Compact(holders)) + " together, move their data directories aside and keep them, and start the nodes empty. " +
			"Then run `reweave cluster accept-loss --yes`, and import your meter list again. " +
			"In every shard, the cluster loses what only those nodes hold, so first let consumers read what they can."}
}

func votersLeaving(groups []Group) Problem {
	var voters []uint32
	for _, g := range groups {
		voters = append(voters, g.leaving...)
	}
	slices.Sort(voters)
	return Problem{Kind: "voter_leaving", State: Degraded, Risk: Safe, Data: allStored,
		What: "In " + nameGroups(groups) + ", " + nameNumbers("node", slices.Compact(voters)) + " should no longer vote, but the change is not done.",
		Do:   "It ends once all the nodes that should vote have caught up. Start or replace any that is down, and stop no other node meanwhile."}
}

func noLeader(groups []Group, down []uint32, top *api.Topology) Problem {
	p := Problem{Kind: "no_leader", State: Unavailable, Details: waits(groups), Risk: AtRisk, Data: spooled,
		What: "No leader in " + nameGroups(groups) + ". Reports for a shard without one are refused."}
	needed := slices.DeleteFunc(slices.Clone(down), func(node uint32) bool {
		return !slices.ContainsFunc(groups, func(g Group) bool { return g.mayNeed(node) })
	})
	if len(needed) > 0 && !slices.ContainsFunc(groups, func(g Group) bool { return !g.elected }) {
		p.Do = "A leader takes reports only once a second node holds its data. Start " + nameNumbers("node", needed) +
			", or for one that is gone for good run `reweave cluster replace ID ADDRESS`."
		return p
	}
	p.Do = "An election takes a second or two. If this lasts, "
	remedy := remedyOf(groups)
	removed := func(node uint32) bool { return topology.Find(top, node).GetState() == api.NodeState_NODE_STATE_REMOVED }
	switch {
	case len(needed) > 0:
		p.Do += "start " + nameNumbers("node", needed) + " or mend the network, and wipe no disk; service then resumes by itself. "
	case len(remedy.Nodes) > 0 && slices.ContainsFunc(groups, func(g Group) bool { return slices.ContainsFunc(g.voters, removed) }):
		p.Do += "check that the nodes can reach each other. A removed node still has a vote, and will never cast it. "
	default:
		p.Do += "check that the nodes can reach each other, and read their logs."
		return p
	}
	if len(remedy.Nodes) > 0 {
		p.Do += fmt.Sprintf("Or, if no disk of %s was restored, replaced or damaged, `%s` lets them go on with nothing lost.",
			nameNumbers("node", remedy.Nodes), remedy.Command())
		return p
	}
	p.Do += "Only if the missing disks are gone for good, `reweave cluster accept-loss` restarts the groups from what is left, " +
		"which may lose acknowledged reports and repeat readings."
	return p
}

// waits says what the groups wait for, with those that give one reason together.
func waits(groups []Group) []string {
	by := map[string][]Group{}
	for _, g := range groups {
		for _, w := range g.Waiting {
			key := fmt.Sprintf("node %d: %s", w.Node, w.For)
			by[key] = append(by[key], g)
		}
	}
	var lines []string
	for _, key := range slices.Sorted(maps.Keys(by)) {
		lines = append(lines, key+" ("+nameGroups(by[key])+")")
	}
	return firstFew(lines)
}

func nameGroups(groups []Group) string {
	var shards []uint32
	var names []string
	for _, g := range groups {
		if g.Metadata {
			names = append(names, fmt.Sprintf("the metadata group (%d)", g.ID))
		} else {
			shards = append(shards, g.ID)
		}
	}
	if len(shards) > 0 {
		names = slices.Insert(names, 0, nameNumbers("shard", shards))
	}
	return strings.Join(names, " and ")
}

// nameNumbers writes rising numbers as in "shards 0-3, 7".
func nameNumbers(noun string, numbers []uint32) string {
	if len(numbers) > 1 {
		noun += "s"
	}
	var runs []string
	for len(numbers) > 0 {
		n := 1
		for n < len(numbers) && numbers[n] == numbers[n-1]+1 {
			n++
		}
		if n < 3 {
			n = 1
			runs = append(runs, fmt.Sprint(numbers[0]))
		} else {
			runs = append(runs, fmt.Sprintf("%d-%d", numbers[0], numbers[n-1]))
		}
		numbers = numbers[n:]
	}
	return noun + " " + strings.Join(runs, ", ")
}
