package metersync

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/ops/meterlist"
)

// answer is what the server says of a device.
type answer struct {
	device   Device
	outcome  outcome
	sessions []*api.Meter
	err      error
}

func (s *Syncer) ask(ctx context.Context, devices []Device) []answer {
	answers := make([]answer, len(devices))
	var all errgroup.Group
	for first := range min(lookups, len(devices)) {
		all.Go(func() error {
			for i := first; i < len(devices); i += lookups {
				answers[i] = s.askAbout(ctx, devices[i])
			}
			return nil
		})
	}
	_ = all.Wait()
	return answers
}

func (s *Syncer) askAbout(ctx context.Context, device Device) answer {
	const retries = 2 // of what may be one device's fault, which must not stop the rest
	var found meterlist.Device
	err := s.insist(ctx, serverPart, func(err error, failures int) bool {
		return errors.Is(err, ErrUnavailable) || !errors.Is(err, ErrRefused) && failures < retries
	}, func() (err error) {
		found, err = s.Server.Get(ctx, device)
		return err
	})
	if err != nil {
		return answer{device, failed, nil, err}
	}
	if found.Current == (meterlist.Session{}) && found.Pending == (meterlist.Session{}) {
		return answer{device: device, outcome: noSession}
	}
	sessions, err := found.Sessions(s.Defaults)
	if _, is := errors.AsType[meterlist.Unsupported](err); is {
		return answer{device: device, outcome: unsupported}
	} else if err != nil {
		return answer{device, bad, nil, err}
	}
	return answer{device, stored, sessions, nil}
}

// store puts the answers' sessions, and counts their outcomes. The caller holds the lock.
func (s *Syncer) store(ctx context.Context, answers []answer, by cause, found *tally) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	leaveOutTwins(answers)
	response, err := s.put(ctx, answers)
	if err != nil {
		return err
	}
	for _, conflict := range response.Conflicts {
		i := slices.IndexFunc(answers, func(a answer) bool { return len(a.sessions) > 0 && a.sessions[0].DevEui == conflict.DevEui })
		answers[i].outcome, answers[i].err = bad, twinOf(conflict.OtherDevEui)
	}
	for _, a := range answers {
		if a.err != nil {
			s.warn("a device was left out", "application", a.device.Application, "device", a.device.ID, "error", a.err)
		}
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
				answers[i] = answer{a.device, bad, nil, twinOf(other)}
				break
			}
			meters[from] = m.DevEui
		}
	}
}

// young is the counter up to which a session may have begun while nobody listened.
const young = 128

func (s *Syncer) put(ctx context.Context, answers []answer) (response *api.PutMetersResponse, err error) {
	var meters []*api.Meter
	for _, a := range answers {
		for _, m := range a.sessions {
			// The server's counter is past the first frames of a new meter, which the cluster
			// has kept. A session that is put from 0, and then moved on, leaves them open.
			if m.NextFcnt > 0 && m.NextFcnt <= young {
				start := proto.CloneOf(m)
				start.NextFcnt = 0
				meters = append(meters, start)
			}
			meters = append(meters, m)
		}
	}
	final := []codes.Code{codes.AlreadyExists, codes.InvalidArgument, codes.PermissionDenied}
	err = s.insist(ctx, clusterPart, func(err error, _ int) bool { return !slices.Contains(final, status.Code(err)) }, func() (err error) {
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
