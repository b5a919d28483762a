package recall

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
)

// A gateway with 64 MB gives its memory 8, which is too little for a backup that is 15 minutes old.
func TestAGatewayThatHasForgottenSaysSo(t *testing.T) {
	const perSecond, backupAt, lossAt = 170, 1000, 1000 + 15*60
	m := NewMemory(NewBudget(8 << 20))
	for id := range uint64(lossAt * perSecond) {
		second := id / perSecond
		m.Remember(Report{ID: id, Wire: make([]byte, 80), Heard: began}, Stamp{ClockS: uint32(second + 1)}, began.Add(time.Duration(second)*time.Second))
	}
	m.Ask(&api.Recall{Restore: 7, SinceS: backupAt + 1})
	answer, acknowledged := m.Answer(), uint64((lossAt-backupAt)*perSecond)
	if !answer.Incomplete || answer.Left >= acknowledged {
		t.Errorf("of %d reports, it answers %v", acknowledged, answer)
	}
}
