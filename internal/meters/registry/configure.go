package registry

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// ConfigureMeters changes settings as a put of each meter's current session would, and needs no keys.
func (g Registry) ConfigureMeters(ctx context.Context, r *api.PutMetersRequest) (*api.ConfigureMetersResponse, error) {
	if err := cmp.Or(checkCount(len(r.Meters)), checkEach(r.Meters, checkSettings)); err != nil {
		return nil, err
	}
	if err := g.checkVersions(ctx, r.Meters); err != nil {
		return nil, err
	}
	ids, err := g.takeExternalIDs(ctx, r.Meters)
	if err != nil {
		return nil, err
	}
	euis := make([]uint64, len(r.Meters))
	for i, m := range r.Meters {
		euis[i] = m.DevEui
	}
	euis = slices.Compact(slices.Sorted(slices.Values(euis)))
	rolls, err := g.listings(ctx, euis)
	if err != nil {
		return nil, err
	}
	rows, err := g.described(ctx, rolls)
	if err != nil {
		return nil, err
	}
	newest, response := newestIn(rolls), &api.ConfigureMetersResponse{}
	if err := checkNoneIsJoining(rolls, rows, newest); err != nil {
		return nil, err
	}
	replaced := knownMeters{}
	for _, ref := range rolls {
		if row := rows[nameOf(ref)]; row.GetState() == api.SessionState_SESSION_STATE_SUPERSEDED {
			replaced[ref.DevEui] = append(replaced[ref.DevEui], row)
		}
	}
	var changes []*commandpb.SettingsChange
	var live []*api.Meter
	for _, m := range r.Meters {
		current, pending := rows[newest[place{m.DevEui, false}]], rows[newest[place{m.DevEui, true}]]
		if !isLive(current) {
			current, pending = pending, nil
		}
		if !isLive(current) {
			if response.UnknownDevEuis = append(response.UnknownDevEuis, m.DevEui); ids[m.DevEui].adds() { // a removed meter may still give its id up
				delete(ids, m.DevEui)
			}
			continue
		}
		changes = append(changes, g.correctionsOf(m, replaced[m.DevEui])...)
		own, err := g.changesOf(m, current, pending)
		if err != nil {
			return nil, invalid(m, err)
		}
		changes, live = append(changes, own...), append(live, m)
		response.Configured++
	}
	if err := g.addLengthsOf(ctx, live); err != nil {
		return nil, err
	}
	// The current sessions go last, since the repeat of a call that has changed them finds nothing for a pending one to follow.
	for _, current := range []bool{false, true} {
		if err := g.configure(ctx, slices.DeleteFunc(slices.Clone(changes), func(c *commandpb.SettingsChange) bool { return c.AsPut != current })); err != nil {
			return nil, err
		}
	}
	if err := g.keepLengthsOf(ctx, live); err != nil {
		return nil, err
	}
	if err := g.checkNoneJoined(ctx, changes, newest); err != nil {
		return nil, err
	}
	return response, g.setExternalIDs(ctx, ids)
}

// checkNoneIsJoining has the call repeated if a live meter's next session is listed, and not yet stored. It may have read the old settings.
func checkNoneIsJoining(rolls []*commandpb.SessionRef, rows map[name]*api.SessionInfo, newest map[place]name) error {
	for _, ref := range rolls {
		row := rows[nameOf(ref)]
		if !ref.Pending && row.GetState() == api.SessionState_SESSION_STATE_CURRENT && rows[newest[place{ref.DevEui, false}]] == nil {
			return status.Errorf(codes.Aborted, "the newest session of meter %s has yet to be stored: if that lasts, import the meter again", frame.EUI64(ref.DevEui))
		}
	}
	return nil
}

// checkNoneJoined has the call repeated if a meter has got a new session meanwhile, which may have taken over the old settings.
func (g Registry) checkNoneJoined(ctx context.Context, changes []*commandpb.SettingsChange, before map[place]name) error {
	refs := make([]*commandpb.SessionRef, len(changes))
	for i, c := range changes {
		refs[i] = c.Ref
	}
	rolls, err := g.listings(ctx, euisOf(refs))
	for at, now := range newestIn(rolls) {
		if before[at] != now {
			return status.Errorf(codes.Aborted, "meter %s joined during this call: repeat it with a new ticket", frame.EUI64(at.eui))
		}
	}
	return err
}

// correctionsOf gives replaced sessions the header and length that m gives, for the frames that were kept before a join. It leaves m as it is.
func (g Registry) correctionsOf(m *api.Meter, replaced []*api.SessionInfo) (changes []*commandpb.SettingsChange) {
	for _, s := range replaced {
		if given := proto.CloneOf(m); fill(given, []*api.SessionInfo{s}, g.DefaultLength) == nil { // or else two of its formats would clash
			changes = appendCorrection(changes, refToSession(m.DevEui, s), changeFrom(s, complete(given, s).Meter))
		}
	}
	return changes
}

// appendCorrection adds the part of a change, which may be nil, that bears on reading a replaced
// session's frames. Its shard keeps the old formats too if the session's readings have needed them.
func appendCorrection(changes []*commandpb.SettingsChange, replaced *commandpb.SessionRef, c *commandpb.SettingsChange) []*commandpb.SettingsChange {
	if !c.GetHeader() && !c.GetLength() {
		return changes
	}
	c.Ref, c.Type, c.Interval = replaced, false, false
	return append(changes, c)
}

// changesOf completes m, and returns what its sessions must change. pending may be nil.
func (g Registry) changesOf(m *api.Meter, current, pending *api.SessionInfo) (changes []*commandpb.SettingsChange, _ error) {
	if m.FrameVersion > 1 && lacksFingerprint(current) {
		return nil, errNeedsFingerprint
	}
	if err := fill(m, []*api.SessionInfo{current}, g.DefaultLength); err != nil {
		return nil, err
	}
	complete(m, current)
	if follows := changeToFollow(pending, current, m); follows != nil && isLive(pending) {
		follows.Ref, changes = refToSession(m.DevEui, pending), append(changes, follows)
	}
	own := changeFrom(current, m)
	if own == nil && m.FrameVersion == current.FrameVersion {
		return changes, nil
	}
	own = cmp.Or(own, &commandpb.SettingsChange{Settings: &api.Meter{}})
	own.Ref, own.AsPut, own.Settings.FrameVersion = refToSession(m.DevEui, current), true, m.FrameVersion
	return append(changes, own), nil
}
