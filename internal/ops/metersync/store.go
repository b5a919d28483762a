package metersync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
)

// storeAnswers works off the backlog until ctx ends, or the cluster refuses it.
func (s *Syncer) storeAnswers(ctx context.Context) error {
	late := lateSessions{}
	for {
		answers, err := s.backlog.next(ctx)
		if err != nil {
			return err
		}
		joins := 0
		for _, a := range answers {
			if late.order(a); isJoin(a) {
				joins++
			}
		}
		if err := s.store(ctx, answers[0].errand, answers); err != nil {
			return err
		}
		if s.backlog.unstored != nil {
			s.backlog.unstored.drop(joins)
		}
	}
}

// store puts the answers' sessions, and counts their outcomes.
func (s *Syncer) store(ctx context.Context, e *errand, answers []answer) error {
	leaveOutNamesakes(answers)
	if err := s.removeDisabled(ctx, answers); err != nil {
		return err
	}
	response, err := s.put(ctx, answers)
	if err != nil {
		return err
	}
	if answers, err = s.askAgainAboutRemoved(ctx, e, answers, response); err != nil {
		return err
	}
	noteRefusals(answers, response)
	for _, eui := range response.OldKeyDevEuis {
		s.Log.Warn("any frames from before the change of its AppSKey wait: run sync with --confirm-keys and either --old-key-wrong, "+
			"if the meter never used the old one, or --old-key-until and the time at which it got the new one", "dev_eui", frame.EUI64(eui))
	}
	for _, a := range answers {
		s.name(a)
		e.found.sessions += len(a.sessions)
		if len(a.sessions) > 0 && len(s.Defaults.Rules) > 0 && !s.Defaults.Rules.Has(a.sessions[0].GetType()) {
			s.noteUnruled(a.sessions[0].GetType())
		}
	}
	s.count(&e.found, e.by, answers, response)
	for _, a := range answers {
		e.settle(a)
	}
	return nil
}

// askAgainAboutRemoved has what the server says now put for the meters that the cluster has removed, and returns the other answers.
// An operator deletes a device and then erases its meter, and an answer from before both must not bring it back.
func (s *Syncer) askAgainAboutRemoved(ctx context.Context, e *errand, answers []answer, response *api.PutMetersResponse) (rest []answer, _ error) {
	var devices []Device
	var joins []answer
	for _, a := range answers {
		if len(a.sessions) == 0 || !slices.Contains(response.RemovedDevEuis, a.eui) {
			rest = append(rest, a)
			continue
		}
		// After an outage the server may have left a join's session. The cluster takes it in this way if the meter was only disabled.
		if devices = append(devices, Device{Application: a.device.Application, ID: a.device.ID}); e.by == byEvent {
			joins = append(joins, answer{eui: a.eui, disabled: true, unused: a.sessions})
		}
	}
	err := s.removeDisabled(ctx, joins)
	if err == nil && len(devices) > 0 {
		s.asking.Go(func() { s.askTogether(ctx, e, devices, &refusal{response.LastErasures}) })
	}
	return rest, err
}

// noteRefusals gives their outcomes to the devices that the registry did not take.
func noteRefusals(answers []answer, response *api.PutMetersResponse) {
	twins, changed := map[uint64]uint64{}, map[uint64]string{}
	for _, conflict := range response.Conflicts {
		twins[conflict.DevEui], twins[conflict.OtherDevEui] = conflict.OtherDevEui, conflict.DevEui
	}
	replaced := map[uint64]bool{}
	for _, eui := range response.SupersededDevEuis {
		replaced[eui] = true
	}
	for _, mixed := range response.MixedKeys {
		changed[mixed.DevEui] = map[bool]string{true: "AppSKey", false: "NwkSKey"}[mixed.NewAppSKey]
	}
	for i, a := range answers {
		if other, has := twins[a.eui]; has {
			answers[i].outcome, answers[i].err = bad, twinOf(other)
		} else if key, has := changed[a.eui]; has {
			answers[i].outcome, answers[i].err = mixedKeys, fmt.Errorf(
				"only its %s has changed, so its frames wait for the other key; if that change is all that was meant, run sync with --confirm-keys %s%s", key, a.device,
				map[string]string{"AppSKey": " and either --old-key-wrong or --old-key-until TIME"}[key])
		} else if replaced[a.eui] && len(a.sessions) > 0 {
			answers[i].outcome, answers[i].err = superseded, errSuperseded
		}
	}
}

// removeDisabled ends the sessions of disabled devices. Their used counters stay closed, and their settings stay.
func (s *Syncer) removeDisabled(ctx context.Context, answers []answer) error {
	var euis []uint64
	sessions := map[uint64][]*api.Meter{}
	for _, a := range answers {
		if a.disabled {
			euis, sessions[a.eui] = append(euis, a.eui), a.unused
		}
	}
	if len(euis) == 0 {
		return nil
	}
	return s.insist(ctx, clusterPart, s.clusterMayYetAccept, func() error {
		removed, err := s.Registry.DisableDevices(ctx, euis, sessions)
		s.countRemoved(removed)
		return err
	})
}

func (s *Syncer) clusterMayYetAccept(err error, _ int) bool {
	code := status.Code(err)
	// A service waits for a new credential in its file, but a command must end.
	// An expired one fails the handshake, which looks like an outage.
	if code == codes.Unauthenticated || code == codes.Unavailable && s.Expired != nil && s.Expired() {
		return s.following
	}
	return !refusesContent(err) && code != codes.AlreadyExists && code != codes.PermissionDenied
}

func twinOf(eui uint64) error {
	return fmt.Errorf("meter %s has the same address and network key, so their frames cannot be told apart", frame.EUI64(eui))
}

var errSuperseded = errors.New("the cluster has a later session of this EUI: if another device at a server has the EUI too, delete the one that is not in use; then remove the meter, and it will be added again")

// leaveOutNamesakes leaves out the devices that have one EUI, since each would displace the other.
func leaveOutNamesakes(answers []answer) {
	first := make(map[uint64]int, len(answers))
	for i, a := range answers {
		if len(a.sessions) == 0 {
			continue
		}
		if at, seen := first[a.eui]; !seen {
			first[a.eui] = i
		} else if other := answers[at].device; other.String() != a.device.String() {
			const both = "device %s has the same EUI: delete the one that is not in use"
			answers[i] = answer{device: a.device, eui: a.eui, outcome: bad, err: fmt.Errorf(both, other)}
			answers[at] = answer{device: other, eui: a.eui, outcome: bad, err: fmt.Errorf(both, a.device)}
		}
	}
}

// put stores all that the cluster takes. If it refuses a call for what is in it, halving finds the devices at fault.
func (s *Syncer) put(ctx context.Context, answers []answer) (*api.PutMetersResponse, error) {
	response, err := s.putTogether(ctx, answers)
	switch {
	case !refusesContent(err):
		return response, err
	case len(answers) == 1:
		answers[0].outcome, answers[0].sessions, answers[0].err = bad, nil, errors.New(status.Convert(err).Message())
		return new(api.PutMetersResponse), nil
	}
	first, err := s.put(ctx, answers[:len(answers)/2])
	if err != nil {
		return nil, err
	}
	second, err := s.put(ctx, answers[len(answers)/2:])
	first.Add(second)
	return first, err
}

func refusesContent(err error) bool {
	return slices.Contains([]codes.Code{codes.InvalidArgument, codes.FailedPrecondition, codes.ResourceExhausted}, status.Code(err))
}

func (s *Syncer) putTogether(ctx context.Context, answers []answer) (response *api.PutMetersResponse, err error) {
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
	err = s.insist(ctx, clusterPart, s.clusterMayYetAccept, func() (err error) {
		response, err = s.Registry.PutMeters(ctx, meters...)
		return err
	})
	if status.Code(err) == codes.AlreadyExists { // the rest were stored
		return response, nil
	}
	return response, err
}
