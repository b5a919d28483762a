package health

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

// Rotation is how far the holders of credentials have followed a rotation of the cluster's authority.
type Rotation struct {
	// Step is the last one that was taken, from 1 to pki.RotationSteps.
	Step uint32 `json:"step"`
	// Behind still use a credential from before that step: the nodes first, and then the rest by name.
	Behind []Laggard `json:"behind"`
}

// Laggard is a holder whose credential is, or may be, from before the last step.
type Laggard struct {
	Identity string `json:"identity"`
	// Steps is how many it has missed, or 0 for a node that cannot say.
	Steps     uint32    `json:"steps_behind"`
	Connected bool      `json:"connected"`
	LastSeen  time.Time `json:"last_seen,omitzero"`
}

func (l Laggard) String() string {
	switch {
	case l.Steps == 0 && l.Connected:
		return l.Identity + " (its release cannot say)"
	case l.Steps == 0:
		return l.Identity + " (it does not answer)"
	case l.Connected:
		return l.Identity + " (connected)"
	}
	return l.Identity + " (last connected " + l.LastSeen.Format(time.DateTime) + " UTC)"
}

// rotationOf returns nil once the last step is taken, and everyone has followed.
func rotationOf(status *api.ClusterStatus) *Rotation {
	var newest uint32
	for _, n := range status.Nodes {
		newest = max(newest, n.Credentials.GetNewestStep())
	}
	behind := Behind(status, newest)
	if newest%pki.RotationSteps == 0 && !slices.ContainsFunc(behind, func(l Laggard) bool { return l.Steps > 0 }) {
		return nil
	}
	return &Rotation{(newest-1)%pki.RotationSteps + 1, behind}
}

// Behind lists those whose credentials are from before a step of the authority, given a status with
// detail. A holder that has left counts until it comes back renewed or is revoked, or the nodes forget it.
func Behind(status *api.ClusterStatus, step uint32) []Laggard {
	if step == 0 {
		return nil
	}
	nodes, renewed := []Laggard{}, map[string][]*api.Holder{}
	var newestRootUnix int64
	for _, n := range status.Nodes {
		newestRootUnix = max(newestRootUnix, n.Credentials.GetNewestRootUnix())
	}
	stepOf := func(h *api.Holder) uint32 { return pki.StepOfHolder(h, step, newestRootUnix) }
	var old []*api.Holder
	for _, n := range status.Nodes {
		if own := n.Credentials; own == nil {
			nodes = append(nodes, Laggard{Identity: pki.NodeIdentity(n.Id).String(), Connected: n.Error == ""})
		} else if own.OwnStep < step {
			nodes = append(nodes, Laggard{Identity: pki.NodeIdentity(n.Id).String(), Steps: step - own.OwnStep, Connected: true})
		}
		for _, h := range n.Credentials.GetHolders() {
			switch {
			case pki.HolderRevoked(status.Topology.GetRevoked(), h): // it is not behind, and stands for no other
			case stepOf(h) >= step:
				renewed[h.Identity] = append(renewed[h.Identity], h)
			default:
				old = append(old, h)
			}
		}
	}
	old = slices.DeleteFunc(old, func(h *api.Holder) bool {
		return slices.ContainsFunc(renewed[h.Identity], func(next *api.Holder) bool { return pki.Replaces(next, h) })
	})
	slices.SortFunc(old, func(a, b *api.Holder) int {
		return cmp.Or(cmp.Compare(a.Identity, b.Identity), cmp.Compare(b.LastSeenUnixMs, a.LastSeenUnixMs))
	})
	for _, h := range slices.CompactFunc(old, func(a, b *api.Holder) bool { return a.Identity == b.Identity }) {
		nodes = append(nodes, Laggard{h.Identity, step - stepOf(h), h.Connected, time.UnixMilli(h.LastSeenUnixMs).UTC().Truncate(time.Second)})
	}
	return nodes
}

// problems are none while everyone can still connect: a rotation may take weeks, and is no fault.
func (r *Rotation) problems() []Problem {
	if r == nil {
		return nil
	}
	cutOff := slices.DeleteFunc(slices.Clone(r.Behind), func(l Laggard) bool { return l.Steps < 2 })
	if len(cutOff) == 0 {
		return nil
	}
	return []Problem{{Kind: "credentials_behind", State: Degraded, Traffic: true, Details: firstFew(cutOff),
		What: fmt.Sprintf("Credentials that have missed two steps of the authority's rotation, and so stop working: %d.", len(cutOff)),
		Risk: AtRisk, Data: "Readings are at risk: a station that is cut off keeps its reports only until its spool is full.",
		Do: "Run `reweave credential renew` on their files, copy each to its holder, and restart that. Revoke any that is retired."}}
}

func (r *Rotation) String() string {
	text := fmt.Sprintf("A rotation of the authority is under way: step %d of %d is taken.\n", r.Step, pki.RotationSteps)
	if len(r.Behind) == 0 {
		return text + "  Nobody is behind, so `reweave credential rotate` can take the next.\n"
	}
	text += "  These are behind. Renew their credentials, and restart them:\n"
	for _, line := range firstFew(r.Behind) {
		text += "    " + line + "\n"
	}
	return text
}

// firstFew gives a list as details.
func firstFew[T any](all []T) (lines []string) {
	for _, one := range all {
		if len(lines) == maxDetails {
			return append(lines, fmt.Sprintf("and %d more, which `reweave status --json` lists", len(all)-maxDetails))
		}
		lines = append(lines, fmt.Sprint(one))
	}
	return lines
}
