package shard

import (
	"bytes"
	"cmp"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/counters"
	"fernmoor.example/reweave/internal/shard/kept"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
	"fernmoor.example/reweave/internal/shard/table"
)

// Only the tag of version 2 proves an AppSKey right. For other frames a shard makes a wrong one
// visible and repairable: each reading names the key that decrypted it and keeps its
// ciphertext, a change of key is reported, and payloads that look random are noticed.

// readKeys gives those of an offer's session, with the AppSKey that its frame has, as far as that is known.
func (d *delivery) readKeys(keys *frame.Session, o *offer, m record.Session) {
	record.ReadKeys(keys, m, o.Usual)
	switch formers := d.sessions.FormerKeys()[o.Session]; {
	case len(formers) == 0 && !d.repeats.Awaits():
	case !sessions.ProvesAppSKey(o.layout, keys):
		keys.AppSKey = *cmp.Or(d.sessions.KeyOf(o.Session, o.Frame.FCnt, o.reports), &keys.AppSKey)
	default:
		for _, former := range formers {
			if !o.layout.Verify(o.data, keys, o.Frame.FCnt) {
				keys.AppSKey = former.AppSKey
			}
		}
	}
}

// provesOtherAppSKey reports whether the leader has checked a tag of version 2 with a key that the session no longer has.
func (d *delivery) provesOtherAppSKey(o *offer, m record.Session) bool {
	var keys frame.Session
	d.readKeys(&keys, o, m)
	return keys.Version > 1 && !o.layout.Verify(o.data, &keys, o.Frame.FCnt)
}

// lacksKey reports whether an offer would give a reading, if its AppSKey were known.
func (d *delivery) lacksKey(o *offer) bool {
	return d.sessions.LacksKey(o.Session, o.Usual, o.Frame.FCnt, o.layout, o.reports) && d.counters.State(o.Session, o.Frame.FCnt) <= counters.OpenToKept
}

// learnKeys takes a reading, which may show the key of kept frames whose times are guesses.
func (d *delivery) learnKeys(o *offer, m record.Session) {
	if sessions.SuccessionOf(d.sessions).Learn(o.Session, o.Frame.FCnt, o.reports) {
		d.kept.TryAgain(kept.Due(m.Addr()) | kept.Changed)
	}
}

// keyChange is what a put must know of a session before it starts that, to give it its former keys.
type keyChange struct {
	*lifecycle
	row table.Row
	put *api.Meter
	// before is nil if the session has no former keys, and gets none.
	before *commandpb.ColdKeys
	// knownMs is when the cluster first heard of another AppSKey. It is 0 for a list that puts a wrong one right, as any is taken to do unless it follows a restore.
	knownMs  int64
	backedUp bool
}

func keyChangeBy(l *lifecycle, r table.Row, put *putMeter) keyChange {
	c, m := keyChange{lifecycle: l, row: r, put: put.Meter}, l.sessions.At(r)
	c.knownMs, c.backedUp = cmp.Or(l.dormant.SuspendedMs(r), l.sessions.SuspendedMs(r)), l.losesBackedUpKey(r, put.Meter)
	if since := put.AppSKeySince; l.dormant.Has(r) || put.InUse || put.recovering && since == nil || since.GetUnixMs() > 0 || since.GetFcnt() > 0 {
		c.knownMs = cmp.Or(c.knownMs, l.nowMs)
	}
	switch {
	case !m.Live() && l.cold.MayHave(frame.DevAddr(put.DevAddr)):
		c.before = l.cold.KeysOf(refTo(m))
	case m.Live() && (len(l.sessions.FormerKeys()[r]) > 0 || c.backedUp || c.knownMs != 0 && !bytes.Equal(new(m.AppSKey())[:], put.AppSKey)):
		c.before = sessions.ChillOf(l.sessions).Keys(r)
	}
	return c
}

// finish must follow the session's start. It reports whether the put has left the key of earlier frames in doubt.
func (c keyChange) finish() (doubts bool) {
	if c.before == nil {
		return false
	}
	var old frame.Key
	copy(old[:], c.before.Meter.AppSKey)
	formers, changed := sessions.SuccessionOf(c.sessions), old != c.sessions.At(c.row).AppSKey()
	if formers.Carry(c.row, c.before); changed && c.backedUp {
		formers.Add(c.row, sessions.FormerKey{AppSKey: old, UntilMs: sessions.BackedUp})
	}
	doubts = changed && c.knownMs != 0 && formers.Doubt(c.row, old, c.knownMs)
	if formers.Decide(c.row, c.put.AppSKeySince, c.nowMs) {
		c.sessionChanged(c.row)
		return false
	}
	return doubts
}

// losesBackedUpKey reports whether a put replaces an AppSKey that stations' remembered reports may still need.
func (p *parts) losesBackedUpKey(r table.Row, put *api.Meter) bool {
	const mostSessions = 1 << 16 // since every checkpoint has their keys
	m := p.sessions.At(r)
	return p.repeats.Awaits() && m.Live() && !bytes.Equal(new(m.AppSKey())[:], put.AppSKey) && len(p.sessions.FormerKeys()) < mostSessions
}

func staysEncrypted(keys *frame.Session, u *frame.Uplink) bool {
	return keys.AppSKey.IsWithheld() && !frame.UsesNwkSKey(u.Header.Port)
}

// decrypt gives an uplink its payload in d.payload, and leaves the AppSKey's fingerprint in d.fingerprint if that key was used.
func (d *delivery) decrypt(u *frame.Uplink, keys *frame.Session, p frame.Profile) {
	d.stream.Reset(keys, u.Header.Port)
	d.payload = append(d.payload[:0], u.Payload[p.PayloadTagLen():]...)
	d.stream.ForReadings(p).XOR(d.payload, u.FCnt)
	if u.Payload = d.payload; !frame.UsesNwkSKey(u.Header.Port) {
		d.fingerprint = d.stream.Fingerprint()
	}
}

// appendAppKeyChange takes note if a put is about to give a live session another AppSKey.
func (l *lifecycle) appendAppKeyChange(changes []*commandpb.AppKeyChange, r table.Row, put *api.Meter) []*commandpb.AppKeyChange {
	m := l.sessions.At(r)
	old := m.AppSKey()
	key := old
	copy(key[:], put.AppSKey)
	if key == old {
		return changes
	}
	l.totals.AppKeyChanges++
	memory{l.parts}.forget(r) // or repair would expect more of the same garbage
	was, is := old.Fingerprint(), key.Fingerprint()
	return append(changes, &commandpb.AppKeyChange{Ref: record.RefOf(put), Session: m.ID(), OldFingerprint: was[:], NewFingerprint: is[:]})
}

// AppKeyChanges returns how often a live session has been given another AppSKey.
func (s *State) AppKeyChanges() uint64 { return s.totals.AppKeyChanges }

// AppKeys are the present AppSKeys of some live sessions, by their ids.
type AppKeys map[uint64]frame.Key

// AppKeysFor returns the keys that would decrypt some readings now.
func (s *State) AppKeysFor(readings []*api.Reading) AppKeys {
	keys := AppKeys{}
	for _, reading := range readings {
		r, stored := s.sessions.RowOf(record.Origin{EUI: reading.GetDevEui(), Session: reading.GetSession(), Addr: frame.DevAddr(reading.GetDevAddr())})
		if stored && s.sessions.At(r).Live() && !record.LacksAppSKey(s.sessions.At(r)) {
			keys[reading.Session] = s.sessions.At(r).AppSKey()
		}
	}
	return keys
}

// Correct decrypts readings again, and returns those whose payloads come out otherwise, changed in place.
// Under a wrong AppSKey no payload's tag has held, so it looks for those again if there is a fleet key.
func (keys AppKeys) Correct(readings []*api.Reading, fleet *frame.FleetKey) *api.Corrections {
	found := &api.Corrections{}
	for _, r := range readings {
		if frame.UsesNwkSKey(uint8(r.GetFport())) {
			continue
		}
		key, live := keys[r.Session]
		if !live {
			found.Keyless++
			continue
		}
		stream, payload := (&frame.Session{Addr: frame.DevAddr(r.DevAddr), AppSKey: key}).KeyStream(uint8(r.GetFport())), bytes.Clone(r.Ciphertext())
		stream.XOR(payload, r.Fcnt)
		if r.Profile == api.Profile_PROFILE_CONFORMANT || fleet.HasAnyTag(frame.EUI64(r.DevEui), uint8(r.GetFport()), payload) {
			r.Profile = api.Profile_PROFILE_CONFORMANT
			payload = payload[min(frame.PayloadTagLen, len(payload)):]
		}
		if fingerprint := stream.Fingerprint(); !bytes.Equal(payload, r.Payload) {
			r.Payload, r.AppSKeyFingerprint, r.ExpectedPayload, r.Correction, r.NoAppSKey = payload, fingerprint[:], nil, true, false
			found.Readings = append(found.Readings, r)
		}
	}
	return found
}
