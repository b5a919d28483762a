package shard

import (
	"cmp"
	"slices"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/shard/sessions"
)

// erasedKeys says up to when an erasure covers each of its meters' keys. The shard that has their rows works that out once.
// Its cutoffs, its sealed ancestors and a restore all go by the result, and none derives a time of its own.
type erasedKeys struct {
	*lifecycle
	erase     *commandpb.Erase
	told      map[erased.Place][]*commandpb.ErasedKey
	restoring bool
	// had says of which meters the shard has had this very erasure already.
	had map[uint64]bool
}

func newErasedKeys(l *lifecycle, e *commandpb.Erase, restoring bool) erasedKeys {
	k := erasedKeys{l, e, map[erased.Place][]*commandpb.ErasedKey{}, restoring, map[uint64]bool{}}
	for _, key := range e.GetKeys() {
		at := erased.Place{EUI: key.DevEui, Addr: frame.DevAddr(key.DevAddr)}
		k.told[at] = append(k.told[at], key)
	}
	if e.GetSparesLater() {
		k.findHad()
	}
	return k
}

// loggedWithin is how much later than a shard the admin log may date an erasure, since it has the end of the call.
const loggedWithin = 30 * time.Second

// findHad looks for the erasures that no loss has undone here. Their repeats must not take a returned meter's frames whose
// times are guesses. One that was cut short has left some key with no cutoff. A repeat's own first step leaves just its time.
func (k erasedKeys) findHad() {
	isFirsts := func(unixMs, until int64) bool {
		return unixMs != k.erase.AtUnixMs && unixMs >= until-loggedWithin.Milliseconds()
	}
	check := func(at erased.Place) {
		if !k.had[at.EUI] {
			return
		}
		k.had[at.EUI] = !slices.ContainsFunc(k.at(at), func(key *commandpb.ErasedKey) bool {
			return !k.cutoffs.Any(at.Addr.NwkAddr(), func(m erased.Cutoff) bool { return m.Print == key.Print && isFirsts(m.UnixMs, key.UntilUnixMs) })
		})
	}
	for _, eui := range k.erase.DevEuis {
		last, _, has := k.cold.Erasure(eui)
		k.had[eui] = has && isFirsts(last, k.erase.AtUnixMs)
		for _, addr := range k.cold.Addresses(eui) {
			check(erased.Place{EUI: eui, Addr: addr})
		}
	}
	for _, ref := range k.erase.Sessions {
		check(erased.Place{EUI: ref.GetDevEui(), Addr: frame.DevAddr(ref.GetDevAddr())})
	}
}

// timeOf keeps a meter's later erasure whole, if those that a loss had undone are repeated out of order.
func (k erasedKeys) timeOf(eui uint64) (unixMs int64) {
	if k.erase.GetAtUnixMs() == 0 {
		return k.nowMs
	}
	last, _, _ := k.cold.Erasure(eui)
	return max(k.erase.AtUnixMs, last)
}

// at returns a meter's keys at an address.
func (k erasedKeys) at(at erased.Place) []*commandpb.ErasedKey {
	told, unixMs := k.told[at], k.timeOf(at.EUI)
	keys := slices.Clone(told)
	add := func(keyPrint uint64, next uint32, untilMs int64, handedOver *int64) {
		if !slices.ContainsFunc(told, func(key *commandpb.ErasedKey) bool { return key.Print == keyPrint || keyPrint == 0 }) {
			keys = append(keys, &commandpb.ErasedKey{DevEui: at.EUI, DevAddr: uint32(at.Addr), Print: keyPrint, Next: next, UntilUnixMs: untilMs, HandedOver: handedOver})
		}
	}
	for _, cold := range k.cold.Keys(at.Addr) {
		if cold.Meter.DevEui == at.EUI {
			add(pairOf(cold.Meter).Print, cold.Meter.NextFcnt, unixMs, nil)
		}
	}
	for _, r := range slices.Sorted(k.sessions.Find(at.Addr)) {
		if m := k.sessions.At(r); m.EUI() == at.EUI {
			untilMs, handedOver := k.claimOf(m, unixMs)
			add(sessions.PrintOf(m), m.Next(), untilMs, handedOver)
		}
	}
	if len(keys) == 0 && !k.restoring {
		return k.heirsKeys(at)
	}
	return keys
}

// heirsKeys is for a repeat that comes when the meter's rows have gone. The cutoffs still say up to when the keys that others have had there were its own.
func (k erasedKeys) heirsKeys(at erased.Place) (keys []*commandpb.ErasedKey) {
	for _, r := range slices.Sorted(k.sessions.Find(at.Addr)) {
		m := k.sessions.At(r)
		key := &commandpb.ErasedKey{DevEui: at.EUI, DevAddr: uint32(at.Addr), Print: sessions.PrintOf(m), FromMark: true}
		k.cutoffs.Any(at.Addr.NwkAddr(), func(cutoff erased.Cutoff) bool {
			if cutoff.Print == key.Print && !cutoff.SparesGuesses {
				key.UntilUnixMs = max(key.UntilUnixMs, cutoff.UnixMs)
			}
			return false
		})
		if key.UntilUnixMs > 0 {
			keys = append(keys, key)
		}
	}
	return keys
}

// claimOf ends at a handover, since the later frames are the heir's.
func (k erasedKeys) claimOf(m record.Session, erasedMs int64) (untilMs int64, handedOver *int64) {
	until, has := sessions.ClaimOf(m)
	if !has || m.Live() {
		return erasedMs, nil
	}
	if until != sessions.StillClaimed {
		handedOver = new(int64(until))
	}
	ago := max(0, k.clock-until).Milliseconds()
	switch {
	case sessions.HandoverMs(m) != 0:
		return min(erasedMs, sessions.HandoverMs(m)), handedOver
	case handedOver != nil: // one from an earlier level. This is late by any time for which the shard's clock has stood still
		return min(erasedMs, k.nowMs-ago), handedOver
	}
	return erasedMs, nil
}

// claimTo returns when the last of a meter's keys at an address passed to another meter, or StillClaimed unless all are known to have.
func claimTo(keys []*commandpb.ErasedKey) (last claim) {
	if len(keys) == 0 || slices.ContainsFunc(keys, func(key *commandpb.ErasedKey) bool { return key.HandedOver == nil }) {
		return claim{until: sessions.StillClaimed}
	}
	for _, key := range keys {
		last = claim{max(last.until, time.Duration(*key.HandedOver)), max(last.unixMs, key.UntilUnixMs)}
	}
	return last
}

// addCutoffs leaves what the reports need that reach the shard later.
func (k erasedKeys) addCutoffs() {
	if k.sealed() {
		return
	}
	for _, eui := range k.erase.GetDevEuis() {
		if last, _, has := k.cold.Erasure(eui); k.had[eui] || has && k.isRepeat() && last >= k.erase.AtUnixMs {
			k.cold.NoteAnyErasure(k.clock)
		} else {
			k.cold.NoteErasure(eui, k.timeOf(eui), k.clock)
		}
		for _, addr := range k.cold.Addresses(eui) {
			k.cutOffAddress(erased.Place{EUI: eui, Addr: addr})
		}
	}
	for _, ref := range k.erase.GetSessions() {
		k.cutOffAddress(erased.Place{EUI: ref.GetDevEui(), Addr: frame.DevAddr(ref.GetDevAddr())})
	}
}

// isRepeat reports whether the erasure is from another history, and so has no time on the shard's clock.
func (k erasedKeys) isRepeat() bool {
	return k.restoring || k.erase.GetAtUnixMs() != 0
}

// cutOffAddress gives a cutoff to each of a meter's keys there, or just the address if none is known.
func (k erasedKeys) cutOffAddress(at erased.Place) {
	keys := k.at(at)
	if len(keys) == 0 {
		keys = []*commandpb.ErasedKey{{UntilUnixMs: k.timeOf(at.EUI)}}
	}
	for _, key := range keys {
		if key.FromMark {
			continue
		}
		cutoff := erased.Cutoff{Addr: at.Addr.NwkAddr(), Print: key.Print, Next: key.Next, UnixMs: key.UntilUnixMs, SparesGuesses: k.had[at.EUI]}
		if k.isRepeat() && k.cutoffs.Any(cutoff.Addr, func(other erased.Cutoff) bool { return other.Includes(cutoff) }) {
			continue
		}
		if cutoff.Clock = k.clock; !k.isRepeat() {
			cutoff.Clock = time.Duration(*cmp.Or(key.HandedOver, new(int64(k.clock))))
		}
		k.cutoffs.Add(cutoff)
	}
	k.dateHandovers(at, keys)
}

// dateHandovers gives the rows the times that they lack, so that no repeat moves them.
func (k erasedKeys) dateHandovers(at erased.Place, keys []*commandpb.ErasedKey) {
	for _, r := range slices.Sorted(k.sessions.Find(at.Addr)) {
		for _, key := range keys {
			// A repeat's own time may be earlier than the handover.
			if m := k.sessions.At(r); key.HandedOver != nil && key.UntilUnixMs < k.timeOf(at.EUI) && m.EUI() == at.EUI && sessions.PrintOf(m) == key.Print {
				sessions.DateHandover(k.sessions, r, key.UntilUnixMs)
			}
		}
	}
}
