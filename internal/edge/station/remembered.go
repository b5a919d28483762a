package station

import (
	"log/slog"
	"path/filepath"
	"time"

	"github.com/pbnjay/memory"

	"fernmoor.example/reweave/internal/edge/recall"
	"fernmoor.example/reweave/internal/edge/station/spool"
	"fernmoor.example/reweave/internal/store/vfs"
)

const (
	// rememberedDir is the directory, within the spool's, for acknowledged reports.
	rememberedDir = "acknowledged"
	// An agent that hears nothing cannot tell that it has lost the cluster, so it assumes that after quietFor.
	quietFor = 5 * time.Minute
	// After a failure, the shelf is left alone for shelfRest.
	shelfEvery, shelfRest = time.Second, time.Minute
)

// UsualMemory is how many bytes of acknowledged reports an agent keeps for each of its gateways, if nobody says.
// That is an hour of the busiest station's, but together they get no more than an eighth of the machine's memory.
func UsualMemory(gateways int) int64 {
	const most = 64 << 20
	return int64(min(most*uint64(gateways), memory.TotalMemory()/8))
}

// mayBeRecalled reports whether a spool has acknowledged reports that were saved in the last week.
// Those of a gateway that hears no more never age, but a backup has long had them by then.
func mayBeRecalled(spoolDir string) bool {
	return recall.SavedSince(filepath.Join(spoolDir, rememberedDir), time.Now().AddDate(0, 0, -7))
}

// remembered decides when an outbox's acknowledged reports go to its disk. It is not safe for concurrent use, and the nil one does nothing.
type remembered struct {
	memory  *recall.Memory
	shelf   *recall.Shelf
	disk    vfs.FS
	dueAt   time.Time
	log     *slog.Logger
	sending bool // as last logged
}

func newRemembered(m *recall.Memory, spoolDir string, log *slog.Logger) *remembered {
	if m == nil {
		return nil
	}
	boot := func() recall.Boot { return recall.Boot(spool.ThisBoot()) }
	return &remembered{memory: m, log: log, disk: vfs.System, shelf: recall.NewShelf(m, filepath.Join(spoolDir, rememberedDir), boot)}
}

// open follows each attempt to open the spool, whose lock covers the shelf too. beside is nil if that failed.
func (r *remembered) open(beside *spool.Spool, now time.Time) error {
	if r == nil {
		return nil
	} else if beside == nil {
		r.shelf.GiveUp()
		return nil
	}
	return r.shelf.Open(beside.Lineage(), now)
}

// shelfRoom is all that the spool has not taken. The shelf gives way as that fills, since an unacknowledged report has no other copy.
// A limit that was given may be more than the disk has.
func (r *remembered) shelfRoom(s *spool.Spool) int64 {
	limit := s.Limit()
	if free, _, err := r.disk.Space(s.Dir()); err == nil { // or else its writes fail too
		limit = min(limit, lessReserve(int64(free)+s.Used()+r.shelf.Bytes()))
	}
	return limit - s.Used()
}

// bytes is how much of the disk they take.
func (r *remembered) bytes() int64 {
	if r == nil {
		return 0
	}
	return r.shelf.Bytes()
}

// tidy saves them once the whole cluster seems lost: reports are waiting, and no node has acknowledged any for a while.
// A restored cluster's request proves it too.
// It writes one file at a time, so that new reports do not wait long for the disk.
func (r *remembered) tidy(beside *spool.Spool, waiting bool, now time.Time) (err error) {
	if r == nil || now.Before(r.dueAt) {
		return nil
	}
	r.logProgress()
	var more bool
	if quiet := r.memory.QuietFor(now); waiting && quiet >= liveFor || quiet >= quietFor || r.shelf.LacksOwed() {
		more, err = r.shelf.Save(r.shelfRoom(beside))
	} else {
		err = r.shelf.Tidy(r.shelfRoom(beside))
	}
	if err != nil {
		r.dueAt = now.Add(shelfRest)
	} else if !more {
		r.dueAt = now.Add(shelfEvery)
	}
	return err
}

func (r *remembered) logProgress() {
	answer := r.memory.Answer()
	switch sending := answer.GetLeft() > 0; {
	case sending == r.sending:
	case sending:
		r.log.Info("a restored cluster asks for acknowledged reports again", "reports", answer.Left)
	case answer != nil:
		r.log.Info("the restored cluster has the reports that it asked for", "reports", answer.Sent)
	}
	r.sending = answer.GetLeft() > 0
}

// close saves them for the next run.
func (r *remembered) close(beside *spool.Spool) (err error) {
	if r == nil {
		return nil
	}
	for more := true; more && err == nil; {
		more, err = r.shelf.Save(r.shelfRoom(beside))
	}
	if reports := r.shelf.LeftOut(); reports > 0 {
		r.log.Warn("the disk has no room for the oldest acknowledged reports, so a restore cannot ask for them", "reports", reports)
	}
	return err
}
