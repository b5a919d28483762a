package recall

import (
	"fmt"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/lab/knownbug"
)

// A gateway with 64 MB gives its memory 8, and backups are 15 minutes apart.
func TestABusyGatewayWithLittleMemoryReachesBackToTheBackup(t *testing.T) {
	const perSecond, backupAt, lossAt = 170, 1000, 1000 + 15*60
	m := NewMemory(NewBudget(8 << 20))
	for id := range uint64(lossAt * perSecond) {
		second := id / perSecond
		m.Remember(Report{ID: id, Wire: make([]byte, 80), Heard: began}, Stamp{ClockS: uint32(second + 1)}, began.Add(time.Duration(second)*time.Second))
	}
	m.Ask(&api.Recall{Restore: 7, SinceS: backupAt + 1})
	answer, acknowledged := m.Answer(), uint64((lossAt-backupAt)*perSecond)
	if answer.Incomplete != (answer.Left < acknowledged) {
		t.Errorf("of %d reports, it answers %v", acknowledged, answer)
	}
	knownbug.Expect(t, "station-forgets-before-the-backup", func() error {
		if answer.Left < acknowledged {
			return fmt.Errorf("it has %d of the %d reports since the backup", answer.Left, acknowledged)
		}
		return nil
	})
}
