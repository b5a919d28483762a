package registry

import (
	"context"
	"fmt"
	"math/bits"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// name is a commandpb.SessionRef that can be compared.
type name struct {
	eui           uint64
	addr, shortID uint32
}

func nameOf(ref *commandpb.SessionRef) name { return name{ref.DevEui, ref.DevAddr, ref.ShortId} }

func nameOfSession(eui uint64, s *api.SessionInfo) name {
	return name{eui, s.DevAddr, record.ShortID(s.Session)}
}

// A shard looks at all of a meter's sessions, and all at an address, for each one that it stores. A call
// past these limits is a mistake, such as a column that was filled down, and would hold every replica up for seconds.
const mostOfOneMeter, mostAtOneAddress = 1024, sessions.LargestCrowd

// check says what is wrong with a call's meters, whatever is stored.
func (g Registry) check(meters []*api.Meter) error {
	if err := checkCount(len(meters)); err != nil {
		return err
	}
	if err := checkEach(meters, checkMeter); err != nil {
		return err
	}
	ofMeter, atAddress := map[uint64]int{}, map[uint32]int{}
	for _, m := range mayShare(meters, euiOf) {
		if ofMeter[m.DevEui]++; ofMeter[m.DevEui] > mostOfOneMeter {
			return invalid(m, fmt.Errorf("one call has over %d sessions with this EUI", mostOfOneMeter))
		}
	}
	for _, m := range mayShare(meters, addrOf) {
		if atAddress[m.DevAddr]++; atAddress[m.DevAddr] > mostAtOneAddress {
			return invalid(m, fmt.Errorf("one call has over %d sessions at its address, %s", mostAtOneAddress, frame.DevAddr(m.DevAddr)))
		}
	}
	return nil
}

func euiOf(m *api.Meter) uint64  { return m.DevEui }
func addrOf(m *api.Meter) uint64 { return uint64(m.DevAddr) }

// mayShare returns, in their order, all meters that have the same key as another, and about one in twenty of the rest.
// A map of those is far cheaper than one of all.
func mayShare(meters []*api.Meter, key func(*api.Meter) uint64) (some []*api.Meter) {
	words := uint64(1) << bits.Len(uint(len(meters)/4))
	seen, twice, places := make([]uint64, words), make([]uint64, words), make([]uint32, len(meters))
	for i, m := range meters {
		at := uint32(codec.Mix(key(m)) & (64*words - 1))
		twice[at/64] |= seen[at/64] & (1 << (at % 64))
		seen[at/64] |= 1 << (at % 64)
		places[i] = at
	}
	for i, at := range places {
		if twice[at/64]>>(at%64)&1 == 1 {
			some = append(some, meters[i])
		}
	}
	return some
}

func invalid(m *api.Meter, err error) error {
	return status.Errorf(codes.InvalidArgument, "meter %s: %v", frame.EUI64(m.DevEui), err)
}

// PutMeters adds or re-keys meters. It lists their sessions at home, stores them
// at their addresses, takes those that were refused there off the list again,
// and marks the sessions that the rest replace.
func (g Registry) PutMeters(ctx context.Context, r *api.PutMetersRequest) (*api.PutMetersResponse, error) {
	if err := standIn(r.Meters); err != nil {
		return nil, err
	}
	if err := g.check(r.Meters); err != nil {
		return nil, err
	}
	if err := g.checkVersions(ctx, r.Meters); err != nil {
		return nil, err
	}
	ids, err := g.takeExternalIDs(ctx, r.Meters)
	if err != nil {
		return nil, err
	}
	if err := g.checkRolls(ctx, r.Meters); err != nil {
		return nil, err
	}
	if err := checkTwins(r.Meters); err != nil {
		return nil, err
	}
	known, erased, err := g.lookUp(ctx, r.Meters)
	if err != nil {
		return nil, err
	}
	meters, removed := known.leaveOutRemoved(r.Meters, erased)
	meters, sharedFlag, err := known.fillOmitted(meters, g.DefaultLength)
	if err != nil {
		return nil, err
	}
	keepAppKeys(meters, known)
	meters, mixed, err := g.leaveOutMixed(ctx, meters)
	if err != nil {
		return nil, err
	}
	refs := refsOf(meters)
	if err := g.addLengthsOf(ctx, meters); err != nil {
		return nil, err
	}
	labels, err := g.labelFirst(ctx, ids, refs)
	if err != nil {
		return nil, err
	}
	var stored storing
	var former formers
	listed, err := g.enrol(ctx, refs)
	if err == nil {
		former, err = g.judgeFormers(ctx, &listed)
	}
	if err == nil {
		err = g.reinstate(ctx, meters, &listed)
	}
	if err == nil {
		err = g.offerAgain(ctx, &listed)
	}
	if err == nil {
		stored, err = g.store(ctx, meters, listed, known, former)
	}
	response := listed.count(stored)
	response.MixedKeys, response.RemovedDevEuis = mixed, removed
	response.SharedFlagDevEuis, response.LastErasures = sharedFlag, erased.of(removed)
	if g.OnAppKeyChange != nil {
		for _, change := range stored.appKeys {
			g.OnAppKeyChange(change)
		}
	}
	judged := slices.Clone(listed.refs)
	if err == nil {
		err = g.tidy(ctx, meters, listed, stored)
	}
	if err == nil {
		err = g.keepLengthsOf(ctx, meters)
	}
	if err == nil {
		err = g.labelStored(ctx, labels, judged, stored)
	}
	if err != nil {
		return nil, withProgress(err, &api.PutMetersResponse{Added: response.Added, Rekeyed: response.Rekeyed, Pending: response.Pending, AppKeysChanged: response.AppKeysChanged})
	}
	if len(stored.crowdedOut) > 0 {
		return nil, g.crowdedError(stored.crowdedOut, response)
	}
	if len(sharedFlag) > 0 {
		return nil, sharedFlagError(response)
	}
	if len(response.Conflicts) > 0 {
		return nil, conflictError(response)
	}
	return response, nil
}

func refsOf(meters []*api.Meter) []*commandpb.SessionRef {
	refs, room := make([]*commandpb.SessionRef, len(meters)), make([]commandpb.SessionRef, len(meters))
	for i, m := range meters {
		ref := &room[i]
		refs[i], ref.DevEui, ref.DevAddr, ref.ShortId, ref.Pending = ref, m.DevEui, m.DevAddr, record.ShortID(record.SessionID(m)), m.Pending
	}
	return refs
}

// tidy unlists the sessions that were refused or are freed, and marks those that are replaced.
func (g Registry) tidy(ctx context.Context, meters []*api.Meter, listed enrolment, stored storing) error {
	err := g.unlist(ctx, stored.unlist)
	if err == nil && len(stored.refused) > 0 { // they replace nothing after all
		listed, err = g.enrol(ctx, slices.DeleteFunc(listed.refs, stored.leftOut))
	}
	all := listed
	if err == nil {
		listed, err = g.leaveOutAlone(ctx, all)
	}
	if err != nil {
		return err
	}
	rolls, err := g.listings(ctx, euisOf(listed.refs))
	if err == nil {
		err = g.wake(ctx, meters, listed, rolls, stored)
	}
	if err != nil {
		return err
	}
	replaced := slices.Concat(listed.earlier, listed.overtaken, overtakenSince(listed, rolls))
	for _, ref := range replaced {
		own := nameOf(ref)
		ref.ExpectedUntilUnixMs, ref.Contested, ref.Trouble = stored.expectedUntil[own], stored.contested[own], stored.bequeathed[own]
	}
	replaced, err = g.supersedeSuspended(ctx, replaced, stored.suspended, meters)
	if err != nil {
		return err
	}
	_, err = g.inSessionShards(ctx, replaced, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Supersede{Supersede: refs}}
	})
	if err == nil {
		err = g.configure(ctx, stored.formats)
	}
	if err != nil {
		return err
	}
	if err := g.passArrears(ctx, rolls, stored.inArrears); err != nil {
		return err
	}
	return g.noteReimports(ctx, all, rolls)
}

func (g Registry) unlist(ctx context.Context, refs []*commandpb.SessionRef) error {
	_, err := g.inHomeShards(ctx, refs, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Unlist{Unlist: refs}}
	})
	return err
}

// overtakenSince returns those of a call's stored sessions that another call has replaced since they were listed.
// That call may have marked them before they were stored, which did nothing. One that lists its own later finds them stored.
func overtakenSince(listed enrolment, rolls []*commandpb.SessionRef) (late []*commandpb.SessionRef) {
	newest := newestIn(rolls)
	for i, ref := range listed.refs {
		if listed.standings[i] != commandpb.Standing_STANDING_SUPERSEDED && newest[place{ref.DevEui, false}] != nameOf(ref) && newest[place{ref.DevEui, true}] != nameOf(ref) {
			late = append(late, ref)
		}
	}
	return late
}

func conflictError(response *api.PutMetersResponse) error {
	first := response.Conflicts[0]
	message := fmt.Sprintf("meter %s was refused: meter %s has the same address and network key. If that EUI is a mistake, remove it first",
		frame.EUI64(first.DevEui), frame.EUI64(first.OtherDevEui))
	if more := len(response.Conflicts) - 1; more > 0 {
		message += fmt.Sprintf(" (and %d more)", more)
	}
	return partialRefusal(codes.AlreadyExists, message, response)
}

// partialRefusal is the error of a call that has stored all but some meters. Clients tell that by the response in its details.
func partialRefusal(code codes.Code, message string, response *api.PutMetersResponse) error {
	detailed, err := status.New(code, message).WithDetails(response)
	if err != nil {
		return err
	}
	return detailed.Err()
}

// enrolment is what home shards say of some sessions.
type enrolment struct {
	refs      []*commandpb.SessionRef
	standings []commandpb.Standing
	alone     []bool                  // for each of refs
	earlier   []*commandpb.SessionRef // which they replace
	beside    []*commandpb.SessionRef // which are current where they are pending, or the reverse
	overtaken []*commandpb.SessionRef // those of refs that a later session has replaced
}

// enrol returns, with an error, the sessions that it did list.
func (g Registry) enrol(ctx context.Context, refs []*commandpb.SessionRef) (enrolment, error) {
	homes, err := g.inHomeShards(ctx, refs, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Enrol{Enrol: refs}}
	})
	e := enrolment{earlier: allRefs(homes), refs: make([]*commandpb.SessionRef, 0, len(refs)), standings: make([]commandpb.Standing, 0, len(refs))}
	for _, home := range homes {
		e.beside = append(e.beside, home.GetBeside()...)
	}
	alone := make([]bool, 0, len(refs))
	for _, ref := range refs {
		home := homes[g.homeOf(ref.DevEui)]
		if err != nil && len(home.GetStandings()) == 0 {
			continue
		}
		// A shard that took up the seventh level between two commands has said it of the later sessions only.
		standing, told := home.Standings[0], len(home.Alone) == len(home.Standings)
		if alone = append(alone, told && home.Alone[0]); told {
			home.Alone = home.Alone[1:]
		}
		e.refs, e.standings, home.Standings = append(e.refs, ref), append(e.standings, standing), home.Standings[1:]
		if standing == commandpb.Standing_STANDING_SUPERSEDED {
			e.overtaken = append(e.overtaken, ref)
		}
	}
	e.noteAlone(alone)
	return e, err
}

func (e enrolment) count(s storing) *api.PutMetersResponse {
	changed := map[name]bool{}
	for _, c := range s.appKeys {
		changed[nameOf(c.Ref)] = true
	}
	var counts [commandpb.Standing_STANDING_PENDING + 1]uint32
	var superseded []uint64
	for i, ref := range e.refs {
		if outdated, refused := s.refused[nameOf(ref)]; outdated {
			superseded = append(superseded, ref.DevEui)
		} else if !refused {
			standing := e.standings[i]
			if s.mended[nameOf(ref)] {
				standing = commandpb.Standing_STANDING_KNOWN
			}
			if standing == commandpb.Standing_STANDING_SUPERSEDED {
				superseded = append(superseded, ref.DevEui)
			} else if standing != commandpb.Standing_STANDING_KNOWN || !changed[nameOf(ref)] {
				counts[standing]++
			}
		}
	}
	return &api.PutMetersResponse{
		Added: counts[commandpb.Standing_STANDING_ADDED], Rekeyed: counts[commandpb.Standing_STANDING_REKEYED],
		Known: counts[commandpb.Standing_STANDING_KNOWN], Superseded: uint32(len(superseded)), SupersededDevEuis: superseded,
		Pending: counts[commandpb.Standing_STANDING_PENDING], Conflicts: s.conflicts, AppKeysChanged: uint32(len(s.appKeys)), OldKeyDevEuis: s.oldKeys,
		StillClosedDevEuis: s.closed,
	}
}
