package shard

import (
	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/control"
)

// A session is suspended while it is not known which of two AppSKeys its meter uses. It
// keeps its keys, but verifies nothing, so its frames are kept. They are tried again once it is put
// again, which settles the key, or is superseded, which shows that the other key was its successor's.

// suspendedBit is in a row's profile byte, from the third level on.
const suspendedBit = 0x80

func (s session) suspended() bool { return s[profileAt]&suspendedBit != 0 }

// resume ends any suspension, and reports whether there was one.
func (s session) resume() bool {
	was := s.suspended()
	s[profileAt] &^= suspendedBit
	return was
}

func (s *State) suspend(refs []*control.SessionRef) *control.Result {
	if !s.final() { // the last release's answer
		return failure(codes.Unimplemented, "a shard has no such command")
	}
	for _, ref := range refs {
		if r, ok := s.lookUp(ref); ok && !session(s.sessions.at(r)).is(flagEnded|flagSuperseded) {
			s.sessions.edit(r)[profileAt] |= suspendedBit
		}
	}
	return &control.Result{}
}
