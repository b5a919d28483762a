package sessions

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/internal/shard/commandpb"
	"fernmoor.example/reweave/internal/shard/table"
)

// The model is each meter's sessions in a slice, oldest first.
func TestTheDirectoryOrdersSessionsLikeAList(t *testing.T) {
	type entry struct {
		eui        uint64
		addr, name uint32
	}
	entries := func(refs []*commandpb.SessionRef) (all []entry) {
		for _, ref := range refs {
			all = append(all, entry{ref.DevEui, ref.DevAddr, ref.ShortId})
		}
		return all
	}
	anEUI := rapid.Uint64Range(0, 40)
	rapid.Check(t, func(t *rapid.T) {
		s := NewDirectory()
		live, ever := map[uint64][]entry{}, map[uint64][]entry{}
		t.Repeat(map[string]func(*rapid.T){
			"enrol": func(t *rapid.T) {
				var (
					refs      []*commandpb.SessionRef
					standings []commandpb.Standing
					replaced  []entry
				)
				for _, eui := range rapid.SliceOfN(anEUI, 1, 20).Draw(t, "meters") {
					e := entry{eui, rapid.Uint32Range(0, 1).Draw(t, "address"), rapid.SampledFrom([]uint32{2, 3, struckBit - 1}).Draw(t, "id")}
					refs = append(refs, &commandpb.SessionRef{DevEui: eui, DevAddr: e.addr, ShortId: e.name})
					standing := commandpb.Standing_STANDING_KNOWN
					if at := slices.Index(live[eui], e); at < 0 {
						standing = commandpb.Standing_STANDING_REKEYED
						if len(live[eui]) == 0 {
							standing = commandpb.Standing_STANDING_ADDED
						}
						live[eui], ever[eui] = append(live[eui], e), append(ever[eui], e)
					} else if at < len(live[eui])-1 {
						standing = commandpb.Standing_STANDING_SUPERSEDED
					}
					standings = append(standings, standing)
					if standing != commandpb.Standing_STANDING_SUPERSEDED {
						replaced = append(replaced, live[eui][:len(live[eui])-1]...)
					}
				}
				if r := s.Enrol(refs); !slices.Equal(r.Standings, standings) || !slices.Equal(entries(r.Refs), replaced) {
					t.Fatalf("got %v, want %v replacing %v", r, standings, replaced)
				}
			},
			"list or strike": func(t *rapid.T) {
				eui, strike := anEUI.Draw(t, "meter"), rapid.Bool().Draw(t, "strike")
				r := s.List([]uint64{eui}, strike)
				if !slices.Equal(entries(r.Refs), ever[eui]) || (len(r.Struck) == 1) != (strike && len(live[eui]) > 0) {
					t.Fatalf("got %v, with %v live of %v", r, live[eui], ever[eui])
				}
				if all := ever[eui]; strike { // each stays listed once, at its last place
					ever[eui] = nil
					for i, e := range all {
						if !slices.Contains(all[i+1:], e) {
							ever[eui] = append(ever[eui], e)
						}
					}
					delete(live, eui)
				}
			},
			"restart": func(t *rapid.T) {
				var stored bytes.Buffer
				loaded := NewDirectory()
				if err := errors.Join(table.Tables{s.rows.Table}.Write(&stored), table.Tables{loaded.rows.Table}.Read(&stored), loaded.Check()); err != nil {
					t.Fatal(err)
				}
				s = loaded
			},
		})
	})
}
