package registry

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/control"
	"fernmoor.example/reweave/internal/core/shard/record"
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
	current, err := g.currentSessions(ctx, euis)
	if err != nil {
		return nil, nil, err
	}
	var doubted []*control.SessionRef
	named := map[uint64]bool{}
	for _, m := range meters {
		was := current[m.DevEui]
		if !isPaired(m) || len(was.GetAppSKeyFingerprint()) == 0 { // as for a new meter
			rest = append(rest, m)
			continue
		}
		newAppKey := !hasAppKey(was, m)
		newNetworkKey := was.Session != record.SessionID(&api.Meter{DevEui: m.DevEui, DevAddr: was.DevAddr, NwkSKey: m.NwkSKey})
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
	_, err = g.inSessionShards(ctx, doubted, func(refs *control.SessionRefs) *control.Command {
		return &control.Command{Op: &control.Command_Suspend{Suspend: refs}}
	})
	return rest, mixed, unlessUnimplemented(err) // the stored pair then stays in use
}

// supersedeSuspended takes the suspended ones out of some replaced sessions, and returns the rest. Their shards
// end a suspension only if the successor has the doubted AppSKey. Below the fourth level they have not noted
// that key, and would end it in any case, so there the session is not marked until a later call.
func (g Registry) supersedeSuspended(ctx context.Context, replaced []*control.SessionRef, suspended map[name]bool, meters []*api.Meter) (rest []*control.SessionRef, _ error) {
	if len(suspended) == 0 {
		return replaced, nil
	}
	successors := map[uint64]*api.Meter{}
	for _, m := range slices.Backward(meters) {
		if !m.Pending && !suspended[nameOf(record.RefOf(m))] {
			successors[m.DevEui] = m
		}
	}
	var doubted []*control.SessionRef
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
	_, err := g.inSessionShards(ctx, doubted, func(refs *control.SessionRefs) *control.Command {
		return &control.Command{Op: &control.Command_SupersedeSuspended{SupersedeSuspended: refs}}
	})
	return rest, unlessUnimplemented(err)
}

// unlessUnimplemented is for a command that a shard does without until an upgrade is final.
func unlessUnimplemented(err error) error {
	if status.Code(err) == codes.Unimplemented {
		return nil
	}
	return err
}

func fingerprintOf(m *api.Meter) []byte { return new(new(frame.Key(m.AppSKey)).Fingerprint())[:] }

func hasAppKey(s *api.SessionInfo, m *api.Meter) bool {
	return bytes.Equal(s.AppSKeyFingerprint, fingerprintOf(m))
}

func isPaired(m *api.Meter) bool { return m.KeysChangeTogether && !m.Pending }

// currentSessions returns those that some meters have.
func (g Registry) currentSessions(ctx context.Context, euis []uint64) (map[uint64]*api.SessionInfo, error) {
	listed, err := g.listings(ctx, slices.Compact(euis))
	if err != nil {
		return nil, err
	}
	// A meter's sessions are listed oldest first, so the last live one wins. One that is
	// listed after it and has no row is of a call that failed halfway.
	current := make(map[uint64]*api.SessionInfo, len(euis))
	_, err = g.describe(ctx, slices.DeleteFunc(listed, (*control.SessionRef).GetPending), func(eui uint64, session *api.SessionInfo) {
		if session.State != api.SessionState_SESSION_STATE_ENDED {
			current[eui] = session
		}
	})
	return current, err
}
