package metersync

import (
	"context"
	"strconv"
	"time"

	"fernmoor.example/reweave/api"
)

// A new device may send, and be disabled, before any answer about it is stored. But a leftover whose keys another
// device now has looks the same, and must not get that one's readings. Only a whole round can tell them apart.

// latelyDisabled outlasts any frame that the cluster still has from before then, though the server's clock is days slow.
const latelyDisabled = 7 * 24 * time.Hour

// networkKey is all that a frame shows of its sender.
type networkKey struct {
	addr uint32
	key  string
}

func networkKeyOf(m *api.Meter) networkKey { return networkKey{m.DevAddr, string(m.NwkSKey)} }

// disabledDevices are those of a round whose frames the cluster may be keeping.
type disabledDevices struct {
	devices []Device
	// owners has 0 for a key that two of them have. The cluster itself knows the keys of the enabled ones.
	owners map[networkKey]uint64
	// The cluster has not been shown the keys of some enabled devices. contested has their addresses, and unread says that one's is not known.
	contested map[uint32]bool
	unread    bool
}

func newDisabledDevices() *disabledDevices {
	return &disabledDevices{owners: map[networkKey]uint64{}, contested: map[uint32]bool{}}
}

func (d *disabledDevices) noteUnstored(a answer) {
	d.unread = d.unread || a.addresses == [2]string{}
	for _, text := range a.addresses {
		if addr, err := strconv.ParseUint(text, 16, 32); err == nil {
			d.contested[uint32(addr)] = true
		} else if text != "" {
			d.unread = true
		}
	}
}

func (d *disabledDevices) note(a answer) {
	if a.outcome.isFault() || a.outcome == unsupported && a.addresses != [2]string{} {
		d.noteUnstored(a)
	}
	if !a.disabled || len(a.unused) == 0 || time.Since(time.UnixMilli(a.unused[0].DisabledByUnixMs)) > latelyDisabled {
		return
	}
	d.devices = append(d.devices, Device{Application: a.device.Application, ID: a.device.ID})
	for _, m := range a.unused {
		if owner, has := d.owners[networkKeyOf(m)]; has && owner != m.DevEui {
			d.owners[networkKeyOf(m)] = 0
		} else {
			d.owners[networkKeyOf(m)] = m.DevEui
		}
	}
}

// vouches reports whether the round found no other with a session's keys. A nil one vouches for none.
func (d *disabledDevices) vouches(m *api.Meter) bool {
	return d != nil && !d.unread && !d.contested[m.DevAddr] && d.owners[networkKeyOf(m)] == m.DevEui
}

// storeDisabled must follow a whole round. It asks about the devices again, since any may have been enabled or deleted meanwhile.
func (s *Syncer) storeDisabled(ctx context.Context, d *disabledDevices) error {
	e := newErrand(byRound, nil)
	e.disabled = d
	for devices := range s.inTurns(d.devices) {
		if err := s.visit(ctx, e, devices); err != nil {
			return err
		}
	}
	return e.finish(ctx)
}
