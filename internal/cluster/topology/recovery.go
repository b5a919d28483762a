package topology

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/pki"
)

// A cluster cannot know what a restore or an accepted loss has made it forget, so it does not guess. Until its operator finishes the recovery:
//
//  1. The shards concerned take no report, which they might decrypt with a replaced key, or give to too few consumers.
//  2. No consumer's name is removed. So one that a shard lacks has been lost, and its holder may have it back.
//
// If revocations may be among what it forgot, older credentials work only once they are admitted, however late that is.

// Recoveries yields those of all of a cluster's restores and accepted losses, oldest first.
func Recoveries(t *api.Topology) iter.Seq[*api.Recovery] {
	return func(yield func(*api.Recovery) bool) {
		for _, r := range t.GetRecoveries() {
			if !yield(r) {
				return
			}
		}
		for _, h := range t.GetHistories() { // which begin outside the metadata group's log
			listed := func(r *api.Recovery) bool { return r.Name == h.Name }
			if h.GetRecovery() != nil && !slices.ContainsFunc(t.Recoveries, listed) && !yield(h.Recovery) {
				return
			}
		}
	}
}

func newestRecovery(t *api.Topology, wanted func(*api.Recovery) bool) (newest *api.Recovery) {
	for r := range Recoveries(t) {
		if wanted(r) {
			newest = r
		}
	}
	return newest
}

// Recovering returns the newest recovery if that is unfinished, and otherwise nil.
func Recovering(t *api.Topology) *api.Recovery {
	return newestRecovery(t, func(r *api.Recovery) bool { return !r.Finished })
}

// Reimporting returns the number, from 1, of the recovery for which shards note the sessions that are put. It is 0 if there is none.
func Reimporting(t *api.Topology) uint32 {
	if Recovering(t) == nil {
		return 0
	}
	return uint32(len(slices.Collect(Recoveries(t))))
}

// SetBack returns the newest recovery from the loss of the topology's own changes, or nil.
func SetBack(t *api.Topology) *api.Recovery {
	return newestRecovery(t, func(r *api.Recovery) bool { return Concerns(t, r, MetadataGroup(t)) })
}

// IsRestore tells a restore's recovery from an accepted loss's.
func IsRestore(r *api.Recovery) bool { return r.BackupUnix != 0 }

// Cause names the event that a recovery follows.
func Cause(r *api.Recovery) string {
	event := "the accepted loss of "
	if IsRestore(r) {
		event = "the restore of "
	}
	return event + time.Unix(r.BeganUnix, 0).UTC().Format(time.RFC3339)
}

// Concerns reports whether a recovery is of a group, or of a shard that it descends from.
func Concerns(t *api.Topology, r *api.Recovery, group int) bool {
	for !IsRestore(r) && !slices.Contains(r.Groups, uint32(group)) {
		if group >= len(t.Shards) || t.Shards[group].Parent == nil {
			return false
		}
		group = int(*t.Shards[group].Parent)
	}
	return true
}

// Shut reports whether a shard must refuse reports.
func Shut(t *api.Topology, shard int) bool {
	return newestRecovery(t, func(r *api.Recovery) bool { return !r.Finished && Concerns(t, r, shard) }) != nil
}

// AdmitAll stands for every credential, in a list of admitted ones.
const AdmitAll = "*"

// Doubts reports whether a credential may have been revoked, or its node removed, by a change that the cluster has lost.
func Doubts(t *api.Topology, holder pki.Identity, serial string) bool {
	r := SetBack(t)
	if r == nil || pki.IssuedWith(serial).Unix() > r.BeganUnix || holder.Role == pki.Node && IsRestore(r) { // which bars all earlier nodes
		return false
	}
	return !slices.ContainsFunc([]string{AdmitAll, serial, holder.String()}, func(name string) bool {
		_, admitted := slices.BinarySearch(r.Admitted, name)
		return admitted
	})
}

// LossRecovery returns the one that a history begins with. It admits the survivors, and the credential that accepts the loss.
func LossRecovery(h *api.History, now time.Time, callerSerial string) *api.Recovery {
	r := &api.Recovery{Name: h.Name, BeganUnix: now.Unix(), Groups: h.Groups, Admitted: []string{callerSerial}}
	for _, id := range h.Survivors {
		r.Admitted = append(r.Admitted, pki.NodeIdentity(id).String())
	}
	slices.Sort(r.Admitted)
	return r
}

// The topology must stay small, and nothing but a notice depends on these lists being whole.
const mostImports, mostConsumers = 256, 1024

func takeStep(t *api.Topology, step *api.RecoveryStep) error {
	var all []*api.Recovery
	for r := range Recoveries(t) {
		all = append(all, proto.CloneOf(r)) // a history never changes
	}
	if len(all) == 0 {
		return errors.New("the cluster has had no restore or accepted loss to recover from")
	}
	t.Recoveries = all
	newest := all[len(all)-1]
	if step.GetName() != newest.Name {
		return fmt.Errorf("this step began before %s, so it must be repeated", Cause(newest))
	}
	if imported := step.GetImported(); imported != nil && !newest.Finished {
		others := slices.DeleteFunc(newest.Imports, func(i *api.NamedCount) bool { return i.Name == imported.Name })
		newest.Imports = append(others[max(len(others)+1-mostImports, 0):], imported)
	}
	for _, r := range all {
		if step.GetFinish() && !r.Finished {
			r.Finished, r.Imports, r.Consumers = true, nil, step.Consumers[:min(len(step.Consumers), mostConsumers)]
		}
	}
	return admit(SetBack(t), step.GetAdmit())
}

func admit(r *api.Recovery, names []string) (err error) {
	all := r.GetAdmitted()
	for _, name := range names {
		if id, notOne := pki.ParseIdentity(name); notOne == nil {
			name = id.String()
		} else if name != AdmitAll {
			if name, err = parseSerial(name); err != nil {
				return err
			}
		}
		all = append(all, name)
	}
	if slices.Sort(all); r != nil { // Doubts searches it for each of thousands of stations
		r.Admitted = slices.Compact(all)
	}
	return nil
}

// Forgot returns the period whose readings a recovery's event may have taken.
func Forgot(r *api.Recovery) *api.Forgotten {
	return &api.Forgotten{FromUnixMs: 1000 * r.BackupUnix, UntilUnixMs: 1000 * r.BeganUnix, ByRestore: IsRestore(r), Recalled: r.Recalls}
}

// ForgotFor returns the periods of which a consumer may have missed readings. Even the forwarder whose store had most at a restore may have been behind.
func ForgotFor(t *api.Topology, consumer string) (periods []*api.Forgotten) {
	for r := range Recoveries(t) {
		if r.Finished && len(r.Consumers) < mostConsumers && !slices.Contains(r.Consumers, consumer) {
			continue
		}
		period, own := Forgot(r), uint64(0)
		for _, stored := range r.Stored {
			if period.Readings = max(period.Readings, stored.Count); stored.Name == consumer {
				period.Certain, own = true, stored.Count
			}
		}
		period.Readings -= own
		period.Certain = period.Certain && period.Readings > 0
		periods = append(periods, period)
	}
	return periods
}
