package metersync

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// store puts the answers' sessions, and counts their outcomes. The caller holds the lock.
func (s *Syncer) store(ctx context.Context, answers []answer, by cause, found *tally) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	leaveOutTwins(answers)
	if err := s.removeDisabled(ctx, answers); err != nil {
		return err
	}
	response, err := s.put(ctx, answers)
	if err != nil {
		return err
	}
	noteRefusals(answers, response)
	for _, a := range answers {
		s.name(a)
		if len(a.sessions) > 0 && len(s.Defaults.Rules) > 0 && !s.Defaults.Rules.Has(a.sessions[0].GetType()) {
			s.noteUnruled(a.sessions[0].GetType())
		}
	}
	s.count(found, by, answers, response)
	if response.Superseded > 0 {
		s.warn("the registry has a later session than the server; if the server is right, remove the meter, and it will be added again",
			"sessions", response.Superseded, "example", s.findSuperseded(ctx, answers).ID)
	}
	return nil
}

// noteRefusals gives their outcomes to the devices that the registry did not take.
func noteRefusals(answers []answer, response *api.PutMetersResponse) {
	twins, changed := map[uint64]uint64{}, map[uint64]string{}
	for _, conflict := range response.Conflicts {
		twins[conflict.DevEui] = conflict.OtherDevEui
	}
	for _, mixed := range response.MixedKeys {
		changed[mixed.DevEui] = map[bool]string{true: "AppSKey", false: "NwkSKey"}[mixed.NewAppSKey]
	}
	for i, a := range answers {
		if other, has := twins[a.eui]; has {
			answers[i].outcome, answers[i].err = bad, twinOf(other)
		} else if key, has := changed[a.eui]; has {
			answers[i].outcome, answers[i].err = mixedKeys, fmt.Errorf(
				"only its %s has changed, so its frames wait for the other key; if that change is all that was meant, run sync with --confirm-keys %s", key, a.device)
		}
	}
}

// removeDisabled ends the sessions of disabled devices. Their used counters stay closed.
func (s *Syncer) removeDisabled(ctx context.Context, answers []answer) error {
	var euis []uint64
	for _, a := range answers {
		if a.outcome == disabled {
			euis = append(euis, a.eui)
		}
	}
	if len(euis) == 0 {
		return nil
	}
	return s.insist(ctx, clusterPart, clusterMayYetAccept, func() error {
		removed, err := s.Registry.RemoveMeters(ctx, euis...)
		s.countRemoved(removed)
		return err
	})
}

func clusterMayYetAccept(err error, _ int) bool {
	return !slices.Contains([]codes.Code{codes.AlreadyExists, codes.InvalidArgument, codes.PermissionDenied}, status.Code(err))
}

func twinOf(eui uint64) error {
	return fmt.Errorf("meter %s has the same address and network key", frame.EUI64(eui))
}

// leaveOutTwins keeps the first meter with each address and network key. The registry
// would refuse a whole call that had two.
func leaveOutTwins(answers []answer) {
	type sender struct {
		addr uint32
		key  frame.Key
	}
	meters := make(map[sender]uint64, len(answers))
	for i, a := range answers {
		for _, m := range a.sessions {
			from := sender{m.DevAddr, frame.Key(m.NwkSKey)}
			if other, seen := meters[from]; seen && other != m.DevEui {
				answers[i] = answer{a.device, a.eui, bad, nil, twinOf(other)}
				break
			}
			meters[from] = m.DevEui
		}
	}
}

func (s *Syncer) put(ctx context.Context, answers []answer) (response *api.PutMetersResponse, err error) {
	var meters []*api.Meter
	for _, a := range answers {
		for _, m := range a.sessions {
			// The server's counter is past the frames that stations still hold, and no operator has said to give
			// those up. A session that is put from 0, and then moved on, leaves their counters open.
			if m.NextFcnt > 0 {
				start := proto.CloneOf(m)
				start.NextFcnt = 0
				meters = append(meters, start)
			}
			meters = append(meters, m)
		}
	}
	err = s.insist(ctx, clusterPart, clusterMayYetAccept, func() (err error) {
		response, err = s.Registry.PutMeters(ctx, meters...)
		return err
	})
	if status.Code(err) == codes.AlreadyExists { // the rest were stored
		return response, nil
	}
	return response, err
}

// findSuperseded halves answers that have just been put, to name one that changed nothing.
func (s *Syncer) findSuperseded(ctx context.Context, answers []answer) Device {
	for len(answers) > 1 {
		half := answers[:len(answers)/2]
		if response, _ := s.put(ctx, half); response.GetSuperseded() == 0 {
			half = answers[len(half):]
		}
		answers = half
	}
	return answers[0].device
}
