package feedserver

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/consumers"
)

const (
	// absentAfter is the silence at which a forwarder counts as frozen or cut off. It leaves a standby half of its 5 s.
	absentAfter = 2500 * time.Millisecond
	// silentAfter is the silence at which it is sent no more readings, since a takeover would leave them in doubt.
	silentAfter = 400 * time.Millisecond
	// Each answer lists all of a name's forwarders, so these bound its size.
	maxOfOneName, maxForwarderBytes = 512, 2048
)

// attendance has the forwarders that this node hears.
type attendance struct {
	mu     sync.Mutex
	byName map[string][]*attendee
	// forwarding is read for every receipt, so it is worked out when a forwarder speaks or leaves.
	forwarding atomic.Pointer[standing]
}

// standing is the highest api.Forwarding of those that were present, as of some time.
type standing struct {
	api.Forwarding
	at time.Duration
}

// attendee is one stream.
type attendee struct {
	said    *api.Forwarder // never changed in place
	heardAt time.Duration
}

// Attend implements api.FeedServer.
func (s *Server) Attend(stream api.Feed_AttendServer) error {
	release, err := s.reserve(stream.Context(), 1)
	if err != nil {
		return err
	}
	defer release()
	caller := new(attendee)
	defer s.reviewForwarding()
	defer s.attendance.leave(caller)
	for {
		said, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := checkName(stream.Context(), said.Name); err != nil {
			return err
		}
		others, err := s.attendance.hear(caller, said, s.now())
		if err != nil {
			return err
		}
		if said.Forwarding != api.Forwarding_FORWARDING_NONE || s.Forwarding() != api.Forwarding_FORWARDING_NONE {
			s.reviewForwarding()
		}
		if err := stream.Send(&api.Forwarders{Others: others}); err != nil {
			return err
		}
	}
}

// hear returns the other forwarders of the caller's name.
func (a *attendance) hear(caller *attendee, said *api.Forwarder, now time.Duration) ([]*api.Forwarder, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch isNew := caller.said == nil; {
	case said.SizeVT() > maxForwarderBytes, !isNew && said.Name != caller.said.Name:
		return nil, status.Errorf(codes.InvalidArgument, "a forwarder's messages have one name, and at most %d bytes", maxForwarderBytes)
	case isNew && len(a.byName[said.Name]) >= maxOfOneName:
		return nil, status.Errorf(codes.Unavailable, "at most %d forwarders may have one name", maxOfOneName)
	case isNew:
		a.byName[said.Name] = append(a.byName[said.Name], caller)
	}
	caller.said, caller.heardAt = said, now
	return slices.DeleteFunc(a.present(said.Name, now), func(f *api.Forwarder) bool { return f.Id == said.Id }), nil
}

func (a *attendance) present(name string, now time.Duration) (heard []*api.Forwarder) {
	for _, one := range a.byName[name] {
		if now-one.heardAt < absentAfter {
			heard = append(heard, one.said)
		}
	}
	return heard
}

// isSilent reports whether a subscription's holder attends here, and has stopped speaking. Its number's low bits rise with each round.
func (a *attendance) isSilent(name string, holder uint64, now time.Duration) (silent bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, one := range a.byName[name] {
		if one.said.Holder == 0 || one.said.Holder>>consumers.HolderTieBits != holder>>consumers.HolderTieBits {
			continue
		}
		if silent = now-one.heardAt >= silentAfter; !silent { // any other stream is an old one of the same process
			break
		}
	}
	return silent
}

func (a *attendance) leave(caller *attendee) {
	a.mu.Lock()
	defer a.mu.Unlock()
	name := caller.said.GetName()
	if a.byName[name] = slices.DeleteFunc(a.byName[name], func(one *attendee) bool { return one == caller }); len(a.byName[name]) == 0 {
		delete(a.byName, name)
	}
}

// Forwarders returns all that this node hears.
func (s *Server) Forwarders() (all []*api.Forwarder) {
	s.attendance.mu.Lock()
	defer s.attendance.mu.Unlock()
	for name := range s.attendance.byName {
		all = append(all, s.attendance.present(name, s.now())...)
	}
	slices.SortFunc(all, func(a, b *api.Forwarder) int { return cmp.Compare(a.Id, b.Id) })
	return all
}

// Forwarding returns how the forwarders to a network server stand.
func (s *Server) Forwarding() api.Forwarding {
	if last := s.attendance.forwarding.Load(); last != nil && s.now()-last.at < absentAfter {
		return last.Forwarding
	}
	return api.Forwarding_FORWARDING_NONE
}

func (s *Server) reviewForwarding() {
	a := &s.attendance
	a.mu.Lock()
	before, now := s.Forwarding(), &standing{at: s.now()}
	for name := range a.byName {
		for _, f := range a.present(name, now.at) {
			now.Forwarding = max(now.Forwarding, f.Forwarding)
		}
	}
	a.forwarding.Store(now)
	a.mu.Unlock()
	if now.Forwarding != before && s.cfg.ForwardingChanged != nil {
		s.cfg.ForwardingChanged()
	}
}
