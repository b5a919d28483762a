package report

import (
	"cmp"
	"context"
	"iter"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/record"
)

// FindTwins returns the conflicts that putting some meters would meet, and sends no key. A
// session's id is a hash of its EUI, address and network key, so it shows whether a key is that session's.
func FindTwins(ctx context.Context, from Registry, meters iter.Seq[*api.Meter]) (conflicts []*api.KeyConflict, err error) {
	type session struct {
		addr    uint32
		eui, id uint64
	}
	top, err := from.Topology(ctx)
	if err != nil {
		return nil, err
	}
	var stored []session
	err = EachPage(ctx, from, top, new(api.ListMetersRequest), func(page *api.MeterPage) error {
		for _, s := range page.Sessions {
			stored = append(stored, session{s.Info.GetDevAddr(), s.Trouble.GetDevEui(), s.Info.GetSession()})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(stored, func(a, b session) int { return cmp.Compare(a.addr, b.addr) })
	for m := range meters {
		i, _ := slices.BinarySearchFunc(stored, m.DevAddr, func(s session, addr uint32) int { return cmp.Compare(s.addr, addr) })
		for ; i < len(stored) && stored[i].addr == m.DevAddr; i++ {
			if s := stored[i]; s.eui != m.DevEui && s.id == record.SessionID(&api.Meter{DevEui: s.eui, DevAddr: s.addr, NwkSKey: m.NwkSKey}) {
				conflicts = append(conflicts, &api.KeyConflict{DevEui: m.DevEui, DevAddr: s.addr, OtherDevEui: s.eui})
				break
			}
		}
	}
	return conflicts, nil
}
