package registry

import (
	"bytes"
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
)

// An operator may change a meter's two keys at its network server one after the other. The pair
// in between belongs to no meter, and would decrypt garbage, since a tag depends on the network
// key alone. Only the cluster knows the pair before, so it is the cluster that compares them.

// leaveOutMixed returns the meters without those that ask for the check, and have just one new key.
func (g Registry) leaveOutMixed(ctx context.Context, meters []*api.Meter) (rest []*api.Meter, mixed []*api.MixedKeys, _ error) {
	var euis []uint64
	for _, m := range meters {
		if isPaired(m) {
			euis = append(euis, m.DevEui)
		}
	}
	if len(euis) == 0 {
		return meters, nil, nil
	}
	listed, err := g.listings(ctx, slices.Compact(euis))
	if err != nil {
		return nil, nil, err
	}
	// The pending ones go first, so that a meter's last live session is its current one, if it has any.
	pending := slices.DeleteFunc(slices.Clone(listed), func(ref *commandpb.SessionRef) bool { return !ref.Pending })
	known, err := g.byMeter(ctx, append(pending, slices.DeleteFunc(listed, (*commandpb.SessionRef).GetPending)...))
	if err != nil {
		return nil, nil, err
	}
	var doubted []*commandpb.SessionRef
	named := map[uint64]bool{}
	for _, m := range meters {
		was := known.pairBefore(m)
		if !isPaired(m) || was == nil {
			rest = append(rest, m)
			continue
		}
		newAppKey, newNetworkKey := !hasAppKey(was, m), !hasNetworkKey(was, m)
		if newAppKey == newNetworkKey {
			rest = append(rest, m)
		} else if !named[m.DevEui] {
			mixed, named[m.DevEui] = append(mixed, &api.MixedKeys{DevEui: m.DevEui, NewAppSKey: newAppKey}), true
			// A frame under any other new pair fails the stored session's tag, and so is kept anyway.
			if newAppKey && m.DevAddr == was.DevAddr {
				ref := record.RefOf(m)
				ref.AppSKeyFingerprint = fingerprintOf(m)
				doubted = append(doubted, ref)
			}
		}
	}
	_, err = g.inSessionShards(ctx, doubted, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_Suspend{Suspend: refs}}
	})
	return rest, mixed, err
}

// supersedeSuspended takes the suspended ones out of some replaced sessions, and returns the rest. Their shards
// end a suspension only if the successor has the doubted AppSKey.
func (g Registry) supersedeSuspended(ctx context.Context, replaced []*commandpb.SessionRef, suspended map[name]bool, meters []*api.Meter) (rest []*commandpb.SessionRef, _ error) {
	if len(suspended) == 0 {
		return replaced, nil
	}
	successors := map[uint64]*api.Meter{}
	for _, m := range slices.Backward(meters) {
		if !m.Pending && !suspended[nameOf(record.RefOf(m))] {
			successors[m.DevEui] = m
		}
	}
	var doubted []*commandpb.SessionRef
	for _, ref := range replaced {
		if !suspended[nameOf(ref)] {
			rest = append(rest, ref)
			continue
		}
		if m := successors[ref.DevEui]; m != nil {
			ref.AppSKeyFingerprint = fingerprintOf(m)
		}
		doubted = append(doubted, ref)
	}
	_, err := g.inSessionShards(ctx, doubted, func(refs *commandpb.SessionRefs) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_SupersedeSuspended{SupersedeSuspended: refs}}
	})
	return rest, err
}

func fingerprintOf(m *api.Meter) []byte { return new(new(frame.Key(m.AppSKey)).Fingerprint())[:] }

func hasAppKey(s *api.SessionInfo, m *api.Meter) bool {
	return bytes.Equal(s.AppSKeyFingerprint, fingerprintOf(m))
}

func hasNetworkKey(s *api.SessionInfo, m *api.Meter) bool {
	return s.Session == record.SessionID(&api.Meter{DevEui: m.DevEui, DevAddr: s.DevAddr, NwkSKey: m.NwkSKey})
}

func isPaired(m *api.Meter) bool { return m.KeysChangeTogether && !m.Pending }

// confirmedSessions returns those of some meters that have a row and are not pending.
func (g Registry) confirmedSessions(ctx context.Context, euis []uint64) (knownMeters, error) {
	listed, err := g.listings(ctx, slices.Compact(euis))
	if err != nil {
		return nil, err
	}
	return g.byMeter(ctx, slices.DeleteFunc(listed, (*commandpb.SessionRef).GetPending))
}

// current returns a meter's last live session, or nil. One that is listed after it and has no row is of a call that failed halfway.
func (known knownMeters) current(eui uint64) *api.SessionInfo {
	for _, s := range slices.Backward(known[eui]) {
		if isLive(s) {
			return s
		}
	}
	return nil
}

// pairBefore returns the session that has either of a meter's keys, or nil. The server may have gone on from any of them: from a
// pending one that the meter took up, or from one that a stale export displaced. Of several, the current one counts, then
// the one that the meter would bring back, then one with both keys, and then the last.
func (known knownMeters) pairBefore(m *api.Meter) (was *api.SessionInfo) {
	current, best := known.current(m.DevEui), 0
	for _, s := range known[m.DevEui] {
		rank := 0
		switch network, application := hasNetworkKey(s, m), hasAppKey(s, m); {
		case len(s.AppSKeyFingerprint) == 0 || lacksFingerprint(s) || !network && !application:
			continue
		case s == current:
			return s
		case network && s.DevAddr == m.DevAddr:
			rank = 2
		case network && application:
			rank = 1
		}
		if rank >= best {
			was, best = s, rank
		}
	}
	return was
}
