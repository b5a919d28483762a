package cold

import (
	"crypto/sha256"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/codec"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/archive"
)

// name is | key (4) | kind (1) | id (8) |. A meter appears only as a hash of its EUI, unless it has an external id.
//
//	kind      key          id                        value
//	keys      address      session id                a commandpb.ColdKeys
//	counters  address      key print (6), part (2)   the open counters
//	offer     address      short session id          that of the session beside which it was pending (4)
//	pointer   meter's (4)  meter's (4), address (4)  1 (1)
//	erasure   meter's (4)  meter's (8)               when, in Unix ms (8) and on the shard's clock (8)
//	id        see idName   EUI                       the external id
//	bearer    an IDHash    EUI                       1 (1)
//	borne     meter's (4)  meter's (4), IDHash (4)   1 (1)
//	removal   meter's (4)  meter's (8)               when, on the shard's clock (8)
type name archive.Name

type kind byte

const (
	keysKind kind = 1 + iota
	countersKind
	offerKind
	pointerKind
	erasureKind
	idKind
	bearerKind
	borneKind
	removalKind
)

func nameOf(key uint32, k kind, id uint64) (n name) {
	le.AppendUint64(append(le.AppendUint32(n[:0], key), byte(k)), id)
	return n
}

func (n name) key() uint32 { return le.Uint32(n[:]) }
func (n name) kind() kind  { return kind(n[4]) }
func (n name) id() uint64  { return le.Uint64(n[5:]) }

// addr returns the address that a record is about, if any.
func (n name) addr() (_ frame.DevAddr, has bool) {
	if n.kind() == pointerKind {
		return frame.DevAddr(n.id() >> 32), true
	}
	return frame.DevAddr(n.key()), n.kind() < pointerKind
}

// Belongs reports whether the shard with some range needs a record.
func Belongs(own codec.Range, r archive.Record) bool {
	switch n := name(r.Name()); n.kind() {
	case idKind:
		return own.Has(n.id())
	case bearerKind:
		return own.Has(uint64(n.key()))
	case borneKind:
		return own.Has(n.id() >> 32)
	default:
		addr, has := n.addr()
		return !has || own.Has(uint64(addr.NwkAddr()))
	}
}

// meter stands for an EUI.
type meter struct {
	key  uint32
	rest uint64
}

func meterOf(eui uint64) meter {
	sum := sha256.Sum256(le.AppendUint64(nil, eui))
	return meter{le.Uint32(sum[:]), le.Uint64(sum[4:])}
}

func (m meter) pointer(addr frame.DevAddr) name {
	return nameOf(m.key, pointerKind, uint64(addr)<<32|uint64(uint32(m.rest)))
}

func (m meter) borne(hash IDHash) name {
	return nameOf(m.key, borneKind, uint64(hash)<<32|uint64(uint32(m.rest)))
}

func (m meter) erasure() name { return nameOf(m.key, erasureKind, m.rest) }

// Keys returns the cold sessions at an address, by their ids.
func (rs records) Keys(addr frame.DevAddr) (all []*commandpb.ColdKeys) {
	for _, r := range rs[uint32(addr)] {
		keys, n := new(commandpb.ColdKeys), name(r.Name())
		if n.kind() == keysKind && keys.UnmarshalVT(r.Value()) == nil && keys.Meter != nil && keysName(keys) == n {
			all = append(all, keys)
		}
	}
	return all
}

// HoldsAnyAt is false if memory has nothing about an address.
func (v *View) HoldsAnyAt(addr uint32) bool {
	return v.MayHave(frame.DevAddr(addr)) && len(v.records[addr]) > 0
}

// KeysOf returns one of those, or nil.
func (rs records) KeysOf(ref *commandpb.SessionRef) *commandpb.ColdKeys {
	for _, keys := range rs.Keys(frame.DevAddr(ref.GetDevAddr())) {
		if own := record.RefOf(keys.Meter); own.DevEui == ref.GetDevEui() && own.ShortId == ref.GetShortId() {
			return keys
		}
	}
	return nil
}

func keysName(keys *commandpb.ColdKeys) name {
	return nameOf(keys.Meter.DevAddr, keysKind, record.SessionID(keys.Meter))
}

// AddKeys takes those of a session that ends.
func (s *Store) AddKeys(keys *commandpb.ColdKeys, clock time.Duration) {
	s.keysCameAt[frame.DevAddr(keys.Meter.DevAddr).Prefix()] = clock
	s.set(keysName(keys), commandpb.Encode(keys), clock)
	s.set(meterOf(keys.Meter.DevEui).pointer(frame.DevAddr(keys.Meter.DevAddr)), []byte{1}, clock)
}

// PassKeys deletes those that a live session of some meter now has.
func (s *Store) PassKeys(keys *commandpb.ColdKeys, to uint64, clock time.Duration) {
	s.set(keysName(keys), nil, clock)
	s.purging = s.purging || to != keys.Meter.DevEui // whose removal would find no pointer
}

// Addresses returns those at which a meter has had cold sessions since it was last removed.
func (rs records) Addresses(eui uint64) []frame.DevAddr { return rs.pointedAt(meterOf(eui)) }

func (rs records) pointedAt(m meter) (addrs []frame.DevAddr) {
	for _, r := range rs[m.key] {
		n := name(r.Name())
		if addr, _ := n.addr(); n == m.pointer(addr) && len(r.Value()) > 0 {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// Destroy deletes all of a meter's keys at one of its Addresses, and has them taken off the disk.
func (s *Store) Destroy(eui uint64, addr frame.DevAddr, clock time.Duration) {
	for _, keys := range s.Keys(addr) {
		if keys.Meter.DevEui == eui {
			s.set(keysName(keys), nil, clock)
		}
	}
	s.purging = true
}

// ForgetAddress takes one off a meter's Addresses. Destroy must come with it.
func (s *Store) ForgetAddress(eui uint64, addr frame.DevAddr, clock time.Duration) {
	s.set(meterOf(eui).pointer(addr), nil, clock)
}

// Pair names an address and a network key, by the key's print.
type Pair struct {
	Addr  frame.DevAddr
	Print uint64
}

// name is that of one part of its counters. A print has 48 bits.
func (p Pair) name(part int) name {
	return nameOf(uint32(p.Addr), countersKind, uint64(part)<<48|p.Print)
}

// PartBytes is the size of each part of a pair's counters but the last, which is shorter and may be empty.
const PartBytes = archive.MostValueBytes

// Counters returns what SetCounters was last given.
func (rs records) Counters(p Pair) (open []byte) {
	for part := 0; len(open) == part*PartBytes; part++ {
		value, _ := rs.find(p.name(part))
		open = append(open, value...)
	}
	return open
}

// SetCounters stores those that a pair has left open, or with none deletes them.
func (s *Store) SetCounters(p Pair, open []byte, clock time.Duration) {
	for part := range max(len(open), len(s.Counters(p)))/PartBytes + 1 {
		s.set(p.name(part), open[min(part*PartBytes, len(open)):min((part+1)*PartBytes, len(open))], clock)
	}
}

func offerName(ref *commandpb.SessionRef) name {
	return nameOf(ref.GetDevAddr(), offerKind, uint64(ref.GetShortId()))
}

// OfferedBeside returns what NoteOffer was told of a session, or 0.
func (rs records) OfferedBeside(ref *commandpb.SessionRef) uint32 {
	value, _ := rs.find(offerName(ref))
	return (&codec.Cursor{Data: value}).U32()
}

// NoteOffer remembers the session beside which one was pending.
func (s *Store) NoteOffer(ref *commandpb.SessionRef, clock time.Duration) {
	s.set(offerName(ref), le.AppendUint32(nil, ref.GetBeside()), clock)
}

// ForgetOffer undoes that.
func (s *Store) ForgetOffer(o record.Origin, clock time.Duration) {
	if ref := (&commandpb.SessionRef{DevAddr: uint32(o.Addr), ShortId: record.ShortID(o.Session)}); s.OfferedBeside(ref) != 0 {
		s.set(offerName(ref), nil, clock)
	}
}

// Erasure returns the time of a meter's last.
func (v *View) Erasure(eui uint64) (unixMs int64, clock time.Duration, erased bool) {
	if !v.anyErasure {
		return 0, 0, false
	}
	value, erased := v.find(meterOf(eui).erasure())
	c := codec.Cursor{Data: value}
	return int64(c.U64()), time.Duration(c.U64()), erased
}

// NoteErasure remembers one for good.
func (s *Store) NoteErasure(eui uint64, unixMs int64, clock time.Duration) {
	s.set(meterOf(eui).erasure(), codec.AppendWords(nil, uint64(unixMs), uint64(clock)), clock)
	s.NoteAnyErasure(clock)
}

// NoteAnyErasure is for one that leaves nothing new to remember of its meter.
func (s *Store) NoteAnyErasure(clock time.Duration) { s.anyErasure, s.lastErasure = true, clock }

// LastErasure returns the time of the last of any meter.
func (v *View) LastErasure() (clock time.Duration, has bool) { return v.lastErasure, v.anyErasure }
