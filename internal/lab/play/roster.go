package play

import (
	"cmp"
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
// It is stored in the cluster, where every load machine finds it, as the sessions
// of two more meters that never transmit. Their addresses lie under the fleet's
// prefix, which repair takes as a hint.
//
//	next counter 32 | address below the prefix 25
//	meters 30 | overwritten 1 | generation 6 | used 20
//	begun 30 | surprised 1 | runs 8 | check of the traffic's digest 18
type roster struct {
	profile api.Profile
	meters  int
	// generation counts how often the fleet was replaced by another.
	generation uint8
	// used counts the turns that every meter may have had in scenarios, plus the
	// logs played. Begun counts the meters that may have had one more.
	used, begun uint32
	digest      uint64 // of the traffic for which the meters were registered
	// overwritten says that a log's meters have taken the place of some.
	overwritten bool
	// surprised says that some readings of this generation were not as their meters' series have them.
	surprised bool
	runs      uint8 // it wraps
}

const (
	rosterEUI           = 0x02fc_0000_0000_0000
	usedBits, epochBits = 20, 26
	checkBits           = 18
	surprisedAt         = checkBits + 8
	begunAt             = surprisedAt + 1
	maxUsed             = 1<<usedBits - 1
	generations         = 1 << (epochBits - usedBits)
	addressBits         = 32 - frame.PrefixBits
)

// epoch is different for each log played against one cluster, and 0 for the first run.
func (r roster) epoch() uint32 { return uint32(r.generation)<<usedBits | r.used }

// check covers the generation too, so that half of a new roster does not pass with half of the old.
func (r roster) check() uint64 { return (r.digest + uint64(r.generation)) % (1 << checkBits) }

// loadRoster returns the roster under which the traffic can be played, and
// whether the cluster holds its meters already.
func loadRoster(ctx context.Context, admin *client.Client, t Traffic) (r roster, held bool, err error) {
	fresh := roster{profile: apiProfile(t.fleet.Profile), meters: t.meters, digest: t.digest}
	inUse := refuseRealReadings(ctx, admin) // first, since another share stores its roster before any reading
	s, err := currentSession(ctx, admin, rosterEUI)
	if err != nil || s == nil {
		return fresh, false, cmp.Or(err, inUse)
	}
	more, err := currentSession(ctx, admin, rosterEUI+1)
	if err != nil {
		return fresh, false, err
	}
	first, second := unpack(s), unpack(more)
	r = roster{
		profile: s.Profile, meters: int(first >> (epochBits + 1)), overwritten: first>>epochBits&1 == 1,
		generation: uint8(first >> usedBits % generations), used: uint32(first & maxUsed),
		begun: uint32(second >> begunAt), surprised: second>>surprisedAt&1 == 1, runs: uint8(second >> checkBits), digest: t.digest,
	}
	fits := r.profile == fresh.profile && r.meters >= t.meters && r.check() == second%(1<<checkBits) && (t.generator == nil || !r.overwritten)
	if fits && r.after(t).used < maxUsed {
		return r, true, nil
	}
	if r.generation+1 == generations {
		return r, false, errors.New("this cluster has had as many fleets as it can; use a new one")
	}
	fresh.generation, fresh.runs = r.generation+1, r.runs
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

// turn is where a scenario begins, counted through all its meters. Fewer meters
// than the roster's take their turns in another order, so they begin a new round.
func (r roster) turn(t Traffic) uint64 {
	r.used += t.Unheard
	if t.meters == r.meters {
		return uint64(r.used)*uint64(t.meters) + uint64(r.begun)
	}
	return uint64(r.used+min(r.begun, 1)) * uint64(t.meters)
}

// after is the roster once the traffic has been played.
func (r roster) after(t Traffic) roster {
	r.runs, r.surprised = r.runs+1, r.surprised || t.surprises
	if t.generator == nil {
		r.used, r.overwritten = min(r.used+1, maxUsed), true
		return r
	}
	end, meters := r.turn(t)+t.turns, uint64(t.meters)
	if t.meters != r.meters {
		end = (end + meters - 1) / meters * meters
	}
	r.used, r.begun = uint32(min(end/meters, maxUsed)), uint32(end%meters)
	return r
}

// storeUnlessHeld leaves that to the share which registers its meters first. Shares that store at once void each other's tickets.
func (r roster) storeUnlessHeld(ctx context.Context, admin *client.Client, t Traffic) error {
	if _, held, err := loadRoster(ctx, admin, t); held || err != nil {
		return err
	}
	return r.store(ctx, admin)
}

func (r roster) store(ctx context.Context, admin *client.Client) error {
	first, second := uint64(r.meters)<<(epochBits+1)|uint64(r.epoch()), uint64(r.begun)<<begunAt|uint64(r.runs)<<checkBits|r.check()
	if r.surprised {
		second |= 1 << surprisedAt
	}
	if r.overwritten {
		first |= 1 << epochBits
	}
	put := func(eui, packed uint64) error {
		// A new key makes a new session, which alone can change the other fields.
		key := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, first|eui<<63), second)
		_, err := admin.PutMeters(ctx, &api.Meter{
			DevEui: eui, NwkSKey: key, AppSKey: key, Profile: r.profile, Fport: 1,
			DevAddr: sim.AddrPrefix | uint32(packed)&^sim.AddrPrefixMask, NextFcnt: uint32(packed >> addressBits),
		})
		return err
	}
	if err := put(rosterEUI+1, second); err != nil {
		return err
	}
	return put(rosterEUI, first)
}

func unpack(s *api.SessionInfo) uint64 {
	return uint64(s.GetNextFcnt())<<addressBits | uint64(s.GetDevAddr()&^sim.AddrPrefixMask)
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
