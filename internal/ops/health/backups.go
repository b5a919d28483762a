package health

import (
	"fmt"
	"time"

	"fernmoor.example/reweave/api"
)

// staleBackup goes by the topology alone, so it needs no word from a scheduler that may be dead. It allows
// for one backup that fails, and by default still comes while the stations remember all since the last.
func staleBackup(b *api.Backups, now time.Time) []Problem {
	every, since := time.Duration(b.GetEveryS())*time.Second, time.Unix(max(b.GetLastUnix(), b.GetSinceUnix()), 0)
	if b == nil || now.Sub(since) <= 2*every+every/3 {
		return nil
	}
	what := "The last backup began at"
	if b.LastUnix == 0 {
		what = "No backup has been stored since"
	}
	return []Problem{{Kind: "backup_stale", State: Degraded, Traffic: true, Risk: AtRisk,
		What: fmt.Sprintf("%s %s, and one is due every %v.", what, since.UTC().Format(time.RFC3339), every),
		Data: "If every disk is lost, so are the later readings that no consumer has and no station remembers.",
		Do:   "Start `reweave backups run`, or read its log."}}
}
