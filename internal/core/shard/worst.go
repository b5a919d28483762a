package shard

import (
	"slices"

	"fernmoor.example/reweave/api"
)

// worst keeps the meters with the most trouble among those heard this term.
type worst [8]struct {
	eui             uint64
	addr            uint32
	profile         api.Profile
	recovered, lost int
}

func (w *worst) note(m session) {
	recovered, lost := m.trouble()
	least := 0
	for i := range w {
		if w[i].eui == m.eui() {
			least = i
			break
		}
		if w[i].recovered+w[i].lost < w[least].recovered+w[least].lost {
			least = i
		}
	}
	if one := &w[least]; one.eui == m.eui() || recovered+lost > one.recovered+one.lost {
		one.eui, one.addr, one.profile = m.eui(), uint32(m.addr()), apiProfile(m.profile())
		one.recovered, one.lost = recovered, lost
	}
}

// Worst returns this shard's worst-served meters.
func (l *Leader) Worst() []*api.MeterTrouble {
	var meters []*api.MeterTrouble
	for _, m := range l.worst {
		meters = append(meters, &api.MeterTrouble{
			DevEui: m.eui, DevAddr: m.addr, Profile: m.profile, Recovered: uint32(m.recovered), Lost: uint32(m.lost),
		})
	}
	return slices.DeleteFunc(meters, func(m *api.MeterTrouble) bool { return m.Recovered+m.Lost == 0 })
}
