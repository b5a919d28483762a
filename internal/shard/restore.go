package shard

import (
	"encoding/hex"
	"iter"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/repeats"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
	"fernmoor.example/reweave/internal/store/numbering"
)

// A State from a backup knows nothing of what its cluster went on to do. These
// methods tell it, before it has replicas or a log.

// Delivery names a reading that some consumer has.
type Delivery struct {
	EUI, Session uint64
	Addr, FCnt   uint32
	// AppSKey is the one that it was decrypted with, if HasAppSKey.
	AppSKey    frame.Fingerprint
	HasAppSKey bool
	// Evidence is nil unless it was repaired, and its store has the rebuilt frame. It has that, its copies, and the reading's address, profile and time.
	Evidence *api.Reading
}

// WithAppSKey takes a fingerprint as the forwarders store it. Earlier releases stored none.
func (d Delivery) WithAppSKey(fingerprint *string) Delivery {
	if fingerprint == nil {
		return d
	}
	if b, err := hex.DecodeString(*fingerprint); err == nil && len(b) == len(d.AppSKey) {
		d.AppSKey, d.HasAppSKey = frame.Fingerprint(b), true
	}
	return d
}

// Reopen begins a restore, and returns the offset of the first reading that the
// backup lacks. Subscriptions may since have been sent all before it, so what they
// had not confirmed will be in doubt, and is not sent again.
func (s *State) Reopen() (end uint64) {
	for r := range table.Row(s.sessions.Rows()) {
		if s.sessions.At(r).Live() {
			s.traces.MakeRoom(r, byte(s.format.ReadingLen()))
		}
	}
	end = s.readingForks.Offset(s.totals.Readings())
	s.consumers.AssumeAllSent()
	sessions.RecoveryOf(s.sessions).Reimports().Clear()
	s.consumers.NoteRestore()
	if s.sealed() { // a live shard begins its hold as it forks
		s.holdSealed()
	}
	return end
}

// Restoring is a reopened State, as it is brought in line with the other shards and with consumers' cursors.
type Restoring struct{ *State }

// TakeUp gives a live shard the level of its backup's topology, which its log may not have brought when it was copied.
func (s Restoring) TakeUp(level levels.Level) {
	if !s.sealed() {
		s.raiseTo(level)
	}
}

// Listings yields the sessions that the shard lists as their meters' home.
func (s Restoring) Listings() iter.Seq[*commandpb.SessionRef] { return s.directory.All() }

// LiveSessions yields those that it stores, and that have not ended.
func (s Restoring) LiveSessions() iter.Seq[*commandpb.SessionRef] {
	return refsWhere(&s.parts, func(_ uint64, live bool) bool { return live })
}

// refsWhere passes over all rows.
func refsWhere(p *parts, wanted func(eui uint64, live bool) bool) iter.Seq[*commandpb.SessionRef] {
	return func(yield func(*commandpb.SessionRef) bool) {
		for r := range table.Row(p.sessions.Rows()) {
			if m := p.sessions.At(r); wanted(m.EUI(), m.Live() && !p.sessions.Lapses().IsThawed(r)) && !yield(refTo(m)) {
				return
			}
		}
	}
}

func refTo(m record.Session) *commandpb.SessionRef {
	return &commandpb.SessionRef{DevEui: m.EUI(), DevAddr: uint32(m.Addr()), ShortId: record.ShortID(m.ID())}
}

// End ends sessions whose puts a backup has torn. Their rows then only close counters, as if those puts had come after it.
func (s Restoring) End(refs []*commandpb.SessionRef) {
	if len(refs) > 0 {
		s.lifecycle.execute(&commandpb.Command{Op: &commandpb.Command_End{End: &commandpb.SessionRefs{Refs: refs}}})
	}
	for _, ref := range refs {
		if r, stored := s.sessions.LookUp(ref); stored {
			sessions.RecoveryOf(s.sessions).Unput(r)
		}
	}
}

// Close keeps a counter from being delivered again. If the session's AppSKey has changed since the backup, Close suspends it and says so.
func (s *State) Close(d Delivery) (rekeyed bool) {
	rekeyed = Restoring{s}.meet(d)
	s.closeWitnessed(d.by(0))
	return rekeyed
}

func (d Delivery) by(stores record.Stores) repeats.Witnessed {
	return repeats.Witnessed{Origin: record.Origin{EUI: d.EUI, Session: d.Session, Addr: frame.DevAddr(d.Addr)}, FCnt: d.FCnt, By: stores}
}

// meet gives a session that began after the backup the row of an ended one, which it finds when it is registered again.
func (s Restoring) meet(d Delivery) (rekeyed bool) {
	reading := d.by(0)
	if _, known := s.sessions.RowOf(reading.Origin); !known {
		r := (sessionRows{&s.parts}).add(reading.Origin, 0)
		s.counters.Raise(r, d.FCnt, s.clock) // a repeated handover stops there, even if that counter stays open
	}
	for r := range s.rowsOf(reading) {
		corrections{&s.lifecycle}.repeatReopening(r, d.FCnt)
		rekeyed = s.doubtKey(r, d) || rekeyed
	}
	return rekeyed
}

// onlyClosesCounters reports whether meet added a row, whose session has not been put since. It has no settings to
// pass on and has had no grace, so the registry must take its session for a new one, as the lost cluster did.
func (p *parts) onlyClosesCounters(r table.Row) bool {
	m := p.sessions.At(r)
	restored := len(p.readingForks) > 0 || p.repeats.Begun() // the first level left rows that look alike
	return restored && !sessions.NeedsListing(m) && m.Profile() == frame.Plain && m.Usual() == record.Usual{} && m.Kind() == 0
}

// rowsOf yields a reading's session, and any that has its keys under an EUI that was corrected.
func (p *parts) rowsOf(reading repeats.Witnessed) iter.Seq[table.Row] {
	return func(yield func(table.Row) bool) {
		for r := range p.sessions.Find(reading.Addr) {
			if reading.IsOf(p.sessions.At(r)) && !yield(r) {
				return
			}
		}
	}
}

// closeWitnessed reports whether the reading's session has a row.
func (p *parts) closeWitnessed(reading repeats.Witnessed) bool {
	rows := slices.AppendSeq(make([]table.Row, 0, 2), p.rowsOf(reading))
	slices.Sort(rows) // as on every replica
	for _, r := range rows {
		p.closeCounter(r, reading.FCnt)
	}
	return len(rows) > 0
}

// doubtKey keeps a session from decrypting with a key that has been replaced. The new one is not in the backup.
func (s Restoring) doubtKey(r table.Row, d Delivery) bool {
	m := s.sessions.At(r)
	if had := sessions.FingerprintOf(m); !d.HasAppSKey || had == nil || frame.Fingerprint(had) == d.AppSKey {
		return false
	}
	ref := refTo(m)
	ref.AppSKeyFingerprint = d.AppSKey[:]
	s.lifecycle.execute(&commandpb.Command{Op: &commandpb.Command_Suspend{Suspend: &commandpb.SessionRefs{Refs: []*commandpb.SessionRef{ref}}}})
	return true
}

func (p *parts) closeCounter(r table.Row, fcnt uint32) {
	wasOpen := p.isOpen(r, fcnt)
	if wasOpen {
		p.accounts.CountWitnessed(r, fcnt)
		p.accounts.Schedule.AssumeOnTime(r, fcnt+1)
		p.accounts.BeforeSlide(r, fcnt+1)
	}
	p.counters.Close(r, fcnt, p.clock)
	if l := (&lifecycle{parts: p}); wasOpen && !p.sessions.At(r).Live() && l.stillClaims(r) {
		chill{l}.saveCounters(r)
	}
}

// Rejoin lets witnesses go on from their cursors in histories that the backup does not know. It takes the furthest
// known cursor of each, in order, and returns the newest era that the feeds then know, which is at least taken.
//
// They go on at the position resume. If that is before the feed's end, the readings from there on get
// new offsets, so that no cursor has passed them. The feed never ends at an admitted cursor, which only its witness may use.
func (s Restoring) Rejoin(cursors []uint64, resume, taken uint64) (era uint64) {
	newest := s.readingForks.Last().Base
	for s.readingForks.Last().At > resume {
		kept := len(s.readingForks) - 1
		s.readingForks, s.verdictForks = s.readingForks[:kept], s.verdictForks[:kept]
	}
	own := s.readingForks.Last()
	for _, cursor := range cursors {
		if s.readingForks.Shares(cursor, resume) {
			continue
		}
		if behind := numbering.Behind(cursor); behind < cursor && !s.readingForks.Shares(behind, resume) { // for the readers that lag
			s.admit(behind, resume)
		}
		s.admit(cursor, resume)
		newest = max(newest, cursor)
	}
	endsAdmitted := s.sealed() && s.readingForks.Last() != own // a live shard forks as it starts
	if era = max(newest>>api.EraShift, taken); resume < s.totals.Readings() || endsAdmitted {
		era++
		s.addFork(numbering.Base(era, 0), resume, s.totals.Verdicts())
	}
	return era
}

// admit adds a fork that numbers no record, at a base that the feed does not share. The cursors just above
// it then go on where the next fork does, or else at resume.
func (s Restoring) admit(base, resume uint64) {
	next := slices.IndexFunc(s.readingForks, func(f numbering.Fork) bool { return f.Base > base })
	if next < 0 {
		s.addFork(base, resume, s.totals.Verdicts())
		return
	}
	insert := func(f numbering.Forks) numbering.Forks {
		return slices.Insert(slices.Clone(f), next, numbering.Fork{At: f[next].At, Base: base})
	}
	s.readingForks, s.verdictForks = insert(s.readingForks), insert(s.verdictForks)
}
