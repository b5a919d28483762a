package play

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/sim"
)

// A roster says what earlier runs have left in a cluster. A run that knew
// nothing of them would register millions of meters again, and then send
// counters that have been delivered already.
//
// It is stored in the cluster, where every load machine finds it, as the session
// of one more meter that never transmits. Its address lies under the fleet's
// prefix, which repair takes as a hint.
//
//	next counter 32 | address below the prefix 25
//	meters 30 | overwritten 1 | generation 6 | used 20
type roster struct {
	profile api.Profile
	meters  int
	// generation counts how often the fleet was replaced by another.
	generation uint8
	// used counts the counters of each meter that scenarios may have sent, plus
	// the logs played.
	used uint32
	// overwritten says that a log's meters have taken the place of some.
	overwritten bool
}

const (
	rosterEUI           = 0x02fc_0000_0000_0000
	usedBits, epochBits = 20, 26
	maxUsed             = 1<<usedBits - 1
	generations         = 1 << (epochBits - usedBits)
	addressBits         = 32 - frame.PrefixBits
)

// epoch is different for each run against one cluster, and 0 for the first.
func (r roster) epoch() uint32 { return uint32(r.generation)<<usedBits | r.used }

// loadRoster returns the roster under which the traffic can be played, and
// whether the cluster holds its meters already.
func loadRoster(ctx context.Context, admin *client.Client, t Traffic) (r roster, held bool, err error) {
	fresh := roster{profile: apiProfile(t.fleet.Profile), meters: t.meters}
	s, err := currentSession(ctx, admin, rosterEUI)
	if err != nil {
		return fresh, false, err
	}
	if s == nil {
		return fresh, false, refuseRealReadings(ctx, admin)
	}
	packed := uint64(s.NextFcnt)<<addressBits | uint64(s.DevAddr&^sim.AddrPrefixMask)
	r = roster{
		profile: s.Profile, meters: int(packed >> (epochBits + 1)), overwritten: packed>>epochBits&1 == 1,
		generation: uint8(packed >> usedBits % generations), used: uint32(packed & maxUsed),
	}
	fits := r.profile == fresh.profile && r.meters >= t.meters && (t.generator == nil || !r.overwritten)
	if fits && r.used+max(t.counters, 1) < maxUsed {
		return r, true, nil
	}
	if r.generation+1 == generations {
		return r, false, errors.New("this cluster has had as many fleets as it can; use a new one")
	}
	fresh.generation = r.generation + 1
	return fresh, false, nil
}

// refuseRealReadings keeps a run out of a cluster that is in use: the run's
// consumer would confirm readings that nobody has stored, and let them be deleted.
func refuseRealReadings(ctx context.Context, admin *client.Client) error {
	cluster, err := admin.GetStatus(ctx, &api.StatusRequest{})
	for _, node := range cluster.GetNodes() {
		for _, replica := range node.Replicas {
			if t := replica.Totals; t.GetReadingsClean()+t.GetReadingsRecovered() > 0 {
				return errors.New("the cluster holds readings that no simulation sent, and a run could let them be deleted; use an empty cluster")
			}
		}
	}
	return err
}

// after is the roster once the traffic has been played.
func (r roster) after(t Traffic) roster {
	r.used = min(r.used+max(t.counters, 1), maxUsed)
	r.overwritten = r.overwritten || t.generator == nil
	return r
}

func (r roster) store(ctx context.Context, admin *client.Client) error {
	// A new key makes a new session, which alone can change the other fields.
	var key frame.Key
	binary.BigEndian.PutUint32(key[:], r.epoch())
	copy(key[4:], "roster")
	packed := uint64(r.meters)<<(epochBits+1) | uint64(r.epoch())
	if r.overwritten {
		packed |= 1 << epochBits
	}
	_, err := admin.PutMeters(ctx, &api.Meter{
		DevEui: rosterEUI, NwkSKey: key[:], AppSKey: key[:], Profile: r.profile, Fport: 1,
		DevAddr: sim.AddrPrefix | uint32(packed)&^sim.AddrPrefixMask, NextFcnt: uint32(packed >> addressBits),
	})
	return err
}

// currentSession is nil for a meter that has none.
func currentSession(ctx context.Context, admin *client.Client, eui uint64) (*api.SessionInfo, error) {
	info, err := admin.GetMeter(ctx, eui)
	if status.Code(err) == codes.NotFound {
		return nil, nil
	}
	i := slices.IndexFunc(info.GetSessions(), func(s *api.SessionInfo) bool { return s.State == api.SessionState_SESSION_STATE_CURRENT })
	if i < 0 {
		return nil, err
	}
	return info.Sessions[i], nil
}
