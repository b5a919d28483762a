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
		fingerprint := new(frame.Key(m.AppSKey)).Fingerprint()
		newAppKey := !bytes.Equal(was.AppSKeyFingerprint, fingerprint[:])
		newNetworkKey := was.Session != record.SessionID(&api.Meter{DevEui: m.DevEui, DevAddr: was.DevAddr, NwkSKey: m.NwkSKey})
		if newAppKey == newNetworkKey {
			rest = append(rest, m)
		} else if !named[m.DevEui] {
			mixed, named[m.DevEui] = append(mixed, &api.MixedKeys{DevEui: m.DevEui, NewAppSKey: newAppKey}), true
			// A frame under any other new pair fails the stored session's tag, and so is kept anyway.
			if newAppKey && m.DevAddr == was.DevAddr && !was.Suspended {
				doubted = append(doubted, record.RefOf(m))
			}
		}
	}
	_, err = g.inSessionShards(ctx, doubted, func(refs *control.SessionRefs) *control.Command {
		return &control.Command{Op: &control.Command_Suspend{Suspend: refs}}
	})
	if status.Code(err) == codes.Unimplemented { // until an upgrade is final, the stored pair stays in use
		err = nil
	}
	return rest, mixed, err
}

func isPaired(m *api.Meter) bool { return m.KeysChangeTogether && !m.Pending }

// currentSessions returns those that some meters have.
func (g Registry) currentSessions(ctx context.Context, euis []uint64) (map[uint64]*api.SessionInfo, error) {
	homes, err := control.Scatter(ctx, g.Shards, slices.Compact(euis), g.homeOf, func(euis []uint64) *control.Command {
		return &control.Command{Op: &control.Command_List{List: &control.Meters{DevEuis: euis}}}
	})
	if err != nil {
		return nil, err
	}
	// A meter's sessions are listed oldest first, so the last live one wins. One that is
	// listed after it and has no row is of a call that failed halfway.
	current := make(map[uint64]*api.SessionInfo, len(euis))
	_, err = g.describe(ctx, slices.DeleteFunc(allRefs(homes), (*control.SessionRef).GetPending), func(eui uint64, session *api.SessionInfo) {
		if session.State != api.SessionState_SESSION_STATE_ENDED {
			current[eui] = session
		}
	})
	return current, err
}
