package backup

import (
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/recall"
)

// A gateway with 64 MB gives its memory 8. The site is lost just before the next backup, a slow one, would have been stored.
func TestABusyGatewayWithLittleMemoryReachesBackToTheBackup(t *testing.T) {
	const perSecond, backupAt = 170, 1000
	const askedFrom, lossAt = backupAt - 60, backupAt + uint64((UsualInterval+3*time.Minute)/time.Second)
	m, began := recall.NewMemory(recall.NewBudget(8<<20)), time.Unix(1e9, 0)
	for id := range lossAt * perSecond {
		second := id / perSecond
		m.Remember(recall.Report{ID: id, Wire: make([]byte, 80), Heard: began}, recall.Stamp{ClockS: uint32(second + 1)}, began.Add(time.Duration(second)*time.Second))
	}
	m.Ask(&api.Recall{Restore: 7, SinceS: askedFrom + 1})
	if answer, acknowledged := m.Answer(), (lossAt-askedFrom)*perSecond; answer.Incomplete || answer.Left < acknowledged {
		t.Errorf("of %d reports, it answers %v", acknowledged, answer)
	}
}
