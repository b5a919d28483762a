package registry

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// A shard keeps or replaces a meter's header as a whole, and sees only its own live sessions. So where a
// caller leaves out any setting, the meter's sessions are looked up first.

// knownMeters has the sessions of some meters, oldest first.
type knownMeters map[uint64][]*api.SessionInfo

// erasures has the stamps of some meters' last removals or erasures. They are the only trace of one that had no session.
type erasures map[uint64]uint64

// lookUp returns those of the meters whose put depends on them, with the pending ones first. It changes nothing in the cluster.
func (g Registry) lookUp(ctx context.Context, meters []*api.Meter) (knownMeters, erasures, error) {
	var euis []uint64
	for _, m := range meters {
		if isPartial(m) || heedsErasures(m) {
			euis = append(euis, m.DevEui)
		}
	}
	slices.Sort(euis)
	listed, err := g.listings(ctx, slices.Compact(euis))
	if err != nil {
		return nil, nil, err
	}
	// A shard takes a pending session for a current one, and the last of those is a meter's model.
	pending := slices.DeleteFunc(slices.Clone(listed), func(ref *commandpb.SessionRef) bool { return !ref.Pending })
	known, err := g.byMeter(ctx, append(pending, slices.DeleteFunc(listed, (*commandpb.SessionRef).GetPending)...))
	if err != nil {
		return nil, nil, err
	}
	var absent []uint64
	for _, m := range meters {
		if heedsErasures(m) && !slices.ContainsFunc(known[m.DevEui], isLive) {
			absent = append(absent, m.DevEui)
		}
	}
	erased, err := g.stampsOf(ctx, absent)
	if err != nil {
		return nil, nil, err
	}
	return known, erased, g.putCurrentLast(ctx, known)
}

// stampsOf may read the homes' disks, so it is only for meters that have no live session.
func (g Registry) stampsOf(ctx context.Context, euis []uint64) (erasures, error) {
	homes, err := fanout.Scatter(ctx, g.Shards, slices.Compact(slices.Sorted(slices.Values(euis))), g.homeOf, func(euis []uint64) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_List{List: &commandpb.Meters{DevEuis: euis, WithErasures: true, WithRemovals: true}}}
	})
	stamps := erasures{}
	for _, home := range homes {
		maps.Copy(stamps, home.GetLastErasures())
	}
	return stamps, err
}

func heedsErasures(m *api.Meter) bool { return m.UnlessRemoved || m.UnlessErasedAfter != nil }

func (e erasures) of(euis []uint64) erasures {
	some := erasures{}
	for _, eui := range euis {
		if stamp, has := e[eui]; has {
			some[eui] = stamp
		}
	}
	return some
}

// putCurrentLast does the same for removed meters. Their homes have forgotten which sessions were pending, but an offer's shard knows beside which it stood.
func (g Registry) putCurrentLast(ctx context.Context, known knownMeters) error {
	var last []*commandpb.SessionRef
	for eui, all := range known {
		if len(all) > 1 && !slices.ContainsFunc(all, isLive) {
			last = append(last, refToSession(eui, all[len(all)-1]))
		}
	}
	slices.SortFunc(last, func(a, b *commandpb.SessionRef) int { return cmp.Compare(a.DevEui, b.DevEui) })
	results, err := g.inSessionShards(ctx, last, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_DescribeFormer{DescribeFormer: refs}}
	})
	for _, result := range results {
		for _, offer := range result.GetFormer() {
			all := known[offer.Ref.DevEui]
			if at := slices.IndexFunc(all, func(s *api.SessionInfo) bool { return record.ShortID(s.Session) == offer.Ref.Beside }); at >= 0 {
				known[offer.Ref.DevEui] = slices.Concat(all[:at], all[at+1:], all[at:at+1])
			}
		}
	}
	return err
}

// byMeter describes those of some sessions that have a row, in their order.
func (g Registry) byMeter(ctx context.Context, refs []*commandpb.SessionRef) (knownMeters, error) {
	known := make(knownMeters, len(refs))
	_, err := g.describe(ctx, refs, func(eui uint64, s *api.SessionInfo) { known[eui] = append(known[eui], s) })
	return known, err
}

func (known knownMeters) leaveOutRemoved(meters []*api.Meter, erased erasures) (rest []*api.Meter, removed []uint64) {
	rest = make([]*api.Meter, 0, len(meters))
	for _, m := range meters {
		all, stamp := known[m.DevEui], erased[m.DevEui]
		erasedSince := heedsErasures(m) && stamp != 0 && stamp != m.GetUnlessErasedAfter()
		if (erasedSince || m.UnlessRemoved && len(all) > 0) && !slices.ContainsFunc(all, isLive) {
			removed = append(removed, m.DevEui)
		} else {
			rest = append(rest, m)
		}
	}
	return rest, slices.Compact(removed)
}

// fillOmitted completes partial meters, and refuses one whose formats would then clash.
// It leaves out every session of a meter whose formats' flags would be in doubt, and returns those meters' EUIs.
func (known knownMeters) fillOmitted(meters []*api.Meter, defaultLength uint32) (rest []*api.Meter, sharedFlag []uint64, _ error) {
	inDoubt := map[uint64]bool{}
	returned := knownMeters{} // the removed meters that an earlier session of this call brings back, with its settings
	for _, m := range meters {
		all, has := returned[m.DevEui]
		if !has {
			all = known[m.DevEui]
		}
		if len(all) > 0 && isPartial(m) {
			if err := fill(m, all, defaultLength); errors.Is(err, errFlagOfFormats) {
				inDoubt[m.DevEui] = true
				continue
			} else if err != nil {
				return nil, nil, invalid(m, err)
			}
		}
		if len(all) > 0 && !m.Pending && !slices.ContainsFunc(all, isLive) {
			settings := settingsOf(m)
			settings.State, returned[m.DevEui] = api.SessionState_SESSION_STATE_ENDED, []*api.SessionInfo{settings}
		}
		m.KeepProfile, m.KeepFport, m.KeepConfirmed, m.KeepAdr, m.KeepOtherFormats = false, false, false, false, false
		for _, f := range m.OtherFormats {
			f.UsualConfirmed, f.UsualAdr = false, false
		}
	}
	return slices.DeleteFunc(slices.Clone(meters), func(m *api.Meter) bool { return inDoubt[m.DevEui] }), slices.Sorted(maps.Keys(inDoubt)), nil
}

func hasProfile(m *api.Meter) bool { return m.Profile != api.Profile_PROFILE_UNSPECIFIED }

// isPartial reports whether a meter leaves out any setting. One that is in use always counts, since it may have been disabled.
func isPartial(m *api.Meter) bool {
	return m.InUse || !hasProfile(m) || m.KeepProfile || m.KeepFport || m.KeepConfirmed || m.KeepAdr || m.KeepOtherFormats || m.KeepAppSKey ||
		m.Type == nil || m.ReadingBytes == 0 || m.IntervalS == nil || m.FrameVersion == 0
}

// modelFor returns the session whose settings a meter goes on with, of all that it has, oldest first. A removal changes none of them.
func modelFor(m *api.Meter, all []*api.SessionInfo) (model *api.SessionInfo) {
	best, own := 0, record.SessionID(m)
	for _, s := range all {
		rank := 1
		switch {
		case isLive(s) && s.Session == own:
			return s
		case s.State == api.SessionState_SESSION_STATE_CURRENT:
			rank = 3
		case isLive(s):
			rank = 2
		}
		if rank >= best {
			model, best = s, rank
		}
	}
	return model
}

func fill(m *api.Meter, all []*api.SessionInfo, defaultLength uint32) error {
	was := modelFor(m, all)
	if m.KeepProfile {
		m.Profile = was.Profile
	}
	if hasProfile(m) {
		if fillHeader(m, was); leavesFlagInDoubt(m, was) {
			return errFlagOfFormats
		}
	}
	if !isLive(was) { // no later step looks at the sessions of a meter that was removed
		complete(m, was)
	}
	formats := &api.Meter{Profile: was.Profile, Fport: was.Fport, ReadingBytes: cmp.Or(m.ReadingBytes, was.ReadingBytes), OtherFormats: was.OtherFormats}
	if hasProfile(m) {
		formats.Profile, formats.Fport, formats.OtherFormats = m.Profile, m.Fport, m.OtherFormats
	}
	return cmp.Or(checkOtherFormats(formats), CheckTagsShow(formats, defaultLength))
}

func fillHeader(m *api.Meter, was *api.SessionInfo) {
	if m.KeepFport && was.Fport != 0 { // a plain meter may never have been given one
		m.Fport = was.Fport
	}
	if m.KeepConfirmed {
		m.Confirmed = was.Confirmed
	}
	if m.KeepAdr {
		m.Adr = was.Adr
	}
	if m.KeepOtherFormats {
		m.OtherFormats = was.OtherFormats
	}
	for _, f := range m.OtherFormats {
		if f.UsualConfirmed {
			f.Confirmed = m.Confirmed
		}
		if f.UsualAdr {
			f.Adr = m.Adr
		}
	}
}

var errFlagOfFormats = errors.New("its confirmed or adr would change, and it is not known whether its other formats change too: give other_formats as well")

func sharedFlagError(response *api.PutMetersResponse) error {
	message := fmt.Sprintf("meter %s: %v", frame.EUI64(response.SharedFlagDevEuis[0]), errFlagOfFormats)
	if more := len(response.SharedFlagDevEuis) - 1; more > 0 {
		message += fmt.Sprintf(" (and %d more)", more)
	}
	return partialRefusal(codes.InvalidArgument, message, response)
}

// leavesFlagInDoubt reports whether a flag changes that some kept format shares. Only its value is stored, and not whether
// the format named it. A network server's session is not refused for that, since its meter would have no keys meanwhile.
func leavesFlagInDoubt(m *api.Meter, was *api.SessionInfo) bool {
	return m.KeepOtherFormats && !m.InUse && slices.ContainsFunc(was.OtherFormats, func(f *api.UplinkFormat) bool {
		return f.Confirmed == was.Confirmed && m.Confirmed != was.Confirmed || f.Adr == was.Adr && m.Adr != was.Adr
	})
}
