package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/cluster/topology"
	"fernmoor.example/reweave/internal/pki"
)

// SpoolsFill says why a recovery is urgent.
const SpoolsFill = "Stations keep the refused reports until their spools are full, which takes a busy one about a day, or under three hours if it has little disk. After that, readings are lost."

// RecoverySteps lists what a cluster waits for after a restore or an accepted loss.
func RecoverySteps(top *api.Topology) (steps []string) {
	if topology.Recovering(top) == nil {
		return nil
	}
	if r := topology.SetBack(top); r != nil && !r.Finished {
		steps = append(steps, "Repeat the revocations and removals of nodes that it may have lost. Then let in the older stations, consumers and admins, with `reweave credential admit`.")
	}
	dated := ""
	if _, restore := topology.Recall(top); restore != nil && !restore.Finished {
		dated = ", each with its time in --at"
	}
	steps = append(steps,
		"Repeat the removals and erasures of meters that the admin log lists"+dated+". Among them, in their order, repeat each import and `reweave meters set` that it may have lost. "+
			"Give a meter's former lengths in --other-formats, since stations may still have such frames.",
		"Import your whole list of meters, or restart sync and let it finish a round.",
		"Start every consumer, or run `reweave consumers register` for it.",
		"Run `reweave cluster recovered`. If the spools would fill before the meters are in, add --force.")
	for i, step := range steps {
		steps[i] = fmt.Sprintf("%d. %s", i+1, step)
	}
	return steps
}

// Unadmitted is a credential that is refused, since the cluster may have lost its revocation.
type Unadmitted struct {
	Identity string    `json:"identity"`
	Serial   string    `json:"serial"`
	Issued   time.Time `json:"issued"`
	LastSeen time.Time `json:"last_seen"`
}

func (u Unadmitted) String() string {
	return fmt.Sprintf("%s (serial %s, issued %s, last connected %s UTC)", u.Identity, u.Serial, u.Issued.Format(time.DateOnly), u.LastSeen.Format(time.DateTime))
}

// unadmittedOf lists those that the nodes have seen, given a status with detail.
func unadmittedOf(status *api.ClusterStatus) (all []Unadmitted) {
	for _, n := range status.Nodes {
		for _, h := range n.Credentials.GetHolders() {
			if id, _ := pki.ParseIdentity(h.Identity); topology.Doubts(status.Topology, id, h.Serial) && !pki.HolderRevoked(status.Topology.Revoked, h) {
				all = append(all, Unadmitted{h.Identity, h.Serial, pki.IssuedWith(h.Serial).UTC(), time.UnixMilli(h.LastSeenUnixMs).UTC().Truncate(time.Second)})
			}
		}
	}
	slices.SortFunc(all, func(a, b Unadmitted) int {
		return cmp.Or(cmp.Compare(a.Identity, b.Identity), cmp.Compare(a.Serial, b.Serial), b.LastSeen.Compare(a.LastSeen))
	})
	return slices.CompactFunc(all, func(a, b Unadmitted) bool { return a.Serial == b.Serial })
}

// UnadmittedStations are the stations' among Unadmitted.
func (r Report) UnadmittedStations() []Unadmitted {
	return slices.DeleteFunc(slices.Clone(r.Unadmitted), func(u Unadmitted) bool { return !pki.RoleIn(u.Identity).OffersReports() })
}

// NodeNeedsAdmitting says what to do for a node whose older credentials are refused, and is empty for any other.
func NodeNeedsAdmitting(top *api.Topology, id uint32) string {
	if !topology.Doubts(top, pki.NodeIdentity(id), "") {
		return ""
	}
	return fmt.Sprintf("Node %d's credential from before the accepted loss is refused. Unless you had removed or revoked it, run `reweave credential admit node %[1]d`.", id)
}

// refusedStations tells of those that still try to reach a cluster which has been opened without them.
func refusedStations(r Report, now time.Time) []Problem {
	const lately = 5 * time.Minute
	trying := slices.DeleteFunc(r.UnadmittedStations(), func(u Unadmitted) bool { return now.Sub(u.LastSeen) > lately })
	if len(trying) == 0 {
		return nil
	}
	return []Problem{{Kind: "recovering", State: Degraded, Traffic: true, Details: firstFew(trying), Risk: AtRisk, Data: SpoolsFill,
		What: "Some stations are refused, since the cluster may have lost their revocation.",
		Do:   "Run `reweave credential admit station`, or `admit agent`, for those that you trust, and revoke the others."}}
}

// recoveryProblems count as the traffic's, since they are no reason to leave a node running.
func recoveryProblems(r Report, top *api.Topology, now time.Time) []Problem {
	recovery := topology.Recovering(top)
	if recovery == nil {
		return refusedStations(r, now)
	}
	waited := max(now.Sub(time.Unix(recovery.BeganUnix, 0)), 0).Truncate(time.Second)
	p := Problem{Kind: "recovering", State: Degraded, Traffic: true, Details: RecoverySteps(top), Risk: Safe, Data: allStored,
		What: fmt.Sprintf("The cluster has waited for its operator for %v, since %s.", waited, topology.Cause(recovery)),
		Do:   "Take the steps above. Nothing opens by itself."}
	if shut := slices.DeleteFunc(slices.Clone(r.Groups), func(g Group) bool { return !g.Shut }); len(shut) > 0 {
		p.State, p.Risk, p.Data = Unavailable, AtRisk, SpoolsFill
		p.What += " Reports for " + nameGroups(shut) + " are refused until it has been told what it forgot."
	}
	for _, credential := range firstFew(r.Unadmitted) {
		p.Details = append(p.Details, "Not admitted: "+credential)
	}
	return []Problem{p}
}

// Missed says what a consumer may lack of a period.
func Missed(period *api.Forgotten) string {
	stamp := func(unixMs int64) string { return time.UnixMilli(unixMs).UTC().Format(time.RFC3339) }
	between := fmt.Sprintf("from between the backup of %s and the restore of %s", stamp(period.FromUnixMs), stamp(period.UntilUnixMs))
	if period.Recalled {
		between += ", unless it gets them once stations have sent them again"
	}
	switch {
	case !period.ByRestore:
		return "has missed any readings that the accepted loss of " + stamp(period.UntilUnixMs) + " took before it had read them"
	case period.Certain:
		return fmt.Sprintf("has missed at least %s readings %s", count(period.Readings), between)
	case period.Readings > 0:
		return fmt.Sprintf("has missed those that it had not read of the %s readings %s", count(period.Readings), between)
	}
	return "has missed those that it had not read of the readings " + between
}
