package sessions

import (
	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/table"
)

// A session's version only says which its frames are tried in first. So a wrong one costs trials, and loses no clean frame.

// NoteVersion takes that of a session's newest frame with a tag. That frame's profile must have been noted first.
func NoteVersion(s *Store, r table.Row, version uint8) {
	if s.At(r).Version() != version {
		s.edit(r).SetVersion(version)
	}
}

// ExpectVersion takes the one that a put gives, if any. What the session's frames have shown outranks it.
func ExpectVersion(s *Store, r table.Row, meter *api.Meter) {
	if heard, _ := s.At(r).HeardIn(); meter.FrameVersion != 0 && heard == frame.Plain {
		NoteVersion(s, r, uint8(meter.FrameVersion))
	}
}

// NoteRekeying takes a row as it was before a Start. Only a new one has zeros in place of its network key.
func NoteRekeying(s *Store, r table.Row, was record.Session) {
	if frame.Key(was.NwkSKey()) != (frame.Key{}) && was.AppSKey() != s.At(r).AppSKey() {
		s.edit(r).SetRekeyed()
	}
}

// ReadEarlyFrames begins levels.EarlyFrames. Before that, a replica of an earlier release would read such a frame as one of version 2.
func (s *Store) ReadEarlyFrames() { s.readsEarly = true }

// ReadsEarlyFrames reports whether that has been called.
func (v *View) ReadsEarlyFrames() bool { return v.readsEarly }
