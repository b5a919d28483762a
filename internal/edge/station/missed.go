package station

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/edge/station/semtech"
	"fernmoor.example/reweave/internal/edge/station/spool"
)

// missedDir, within the spool's directory, is there only while frames wait for the network server. Each report in it
// holds, as its frame, a PUSH_DATA header and one rxpk. Agents of release 0.7 kept theirs in the same way.
const missedDir = "network-server"

// missedSpool keeps a resender's frames on disk. It has a goroutine of its own, so a disk that hangs holds up only what is stored already.
type missedSpool struct {
	by        *resender
	dir       string
	syncTurns turns
	log       *slog.Logger
	trouble   *complaint

	spool   *spool.Spool // nil while nothing is stored, or it cannot be opened
	lastID  uint64
	sending []storedFrame
}

type storedFrame struct {
	*resent
	spool.Handle // which is zero if the disk has refused it
}

// keep sends what an earlier run has left, stores what lingers, and returns once the resender is closed.
func (r *resender) keep(dir string, syncTurns turns, log *slog.Logger) {
	m := &missedSpool{by: r, dir: dir, syncTurns: syncTurns, log: log, trouble: newComplaint(), lastID: leastID + rand.Uint64N(firstIDs)}
	for busy := true; ; busy = m.step(time.Now()) {
		if !busy {
			select {
			case <-r.offered:
			case <-r.closed:
			}
		}
		select {
		case <-time.After(tick): // within which a server that has only lost a datagram answers, so that nothing is written
		case <-r.closed:
			m.close(time.Now())
			return
		}
	}
}

// step reports whether any frame still waits.
func (m *missedSpool) step(now time.Time) bool {
	m.store(now)
	m.settle()
	s := m.spool
	if s == nil {
		return len(m.sending) > 0 || spool.HasSegments(m.dir)
	}
	if len(m.sending) < maxResent/2 {
		m.load(now)
	}
	m.by.counts.turnedAway.Add(s.Destroyed() + s.GivenUp())
	toSync, err := s.Tidy(now)
	if m.complain(err); len(toSync) > 0 {
		m.syncTurns.take(func() { m.complain(spool.Sync(toSync)) })
	}
	if len(m.sending) > 0 || s.HasBacklog() {
		m.by.counts.spoolBytes.Store(s.Used())
		return true
	}
	m.complain(errors.Join(s.Close(now), os.RemoveAll(m.dir)))
	m.spool = nil
	m.by.counts.spoolBytes.Store(0)
	return false
}

// store takes the frames that have been offered since its last call.
func (m *missedSpool) store(now time.Time) {
	fresh := m.by.takeFresh(m.spool != nil && m.spool.HasBacklog())
	if m.spool == nil && (len(fresh) > 0 || spool.HasSegments(m.dir)) {
		var err error
		m.spool, err = openSpool(m.dir, m.by.counts.spoolLimit.Load(), now, spool.ThisBoot())
		m.complain(err)
	}
	if m.spool != nil {
		m.spool.SetLimit(m.by.counts.spoolLimit.Load())
	}
	for _, f := range fresh {
		handle, stored := m.append(f, now)
		switch {
		case !f.begun && stored && m.spool.Park(handle):
		case f.begun || m.by.beginIfRoom(f):
			m.sending = append(m.sending, storedFrame{f, handle.AsBacklog()})
		default:
			m.by.counts.turnedAway.Add(1)
		}
	}
}

func (m *missedSpool) append(f *resent, now time.Time) (_ spool.Handle, stored bool) {
	datagram := semtech.Datagram{Version: semtech.Version, Gateway: f.gateway, JSON: []byte(f.rxpk)}.Bytes()
	if m.spool == nil || len(datagram) > spool.MaxFrameBytes {
		return spool.Handle{}, false
	}
	m.lastID++
	handle, err := m.spool.Append(&api.Report{Id: m.lastID, Frame: datagram}, now)
	m.complain(err)
	return handle, err == nil
}

func (m *missedSpool) load(now time.Time) {
	entries, err := m.spool.Backlog(now)
	m.complain(err)
	for _, e := range entries {
		if d, junk := semtech.Parse(e.Report.Frame); junk == nil {
			m.sending = append(m.sending, storedFrame{m.by.beginStored(d.Gateway, string(d.JSON)), e.Handle})
		} else {
			m.by.counts.rejected.Add(1)
			m.spool.Settle(e.Handle)
		}
	}
}

func (m *missedSpool) settle() {
	m.sending = slices.DeleteFunc(m.sending, func(f storedFrame) bool {
		done := f.isDone()
		if done && m.spool != nil {
			m.spool.Settle(f.Handle)
		}
		return done
	})
}

// close leaves what is unanswered for the next run.
func (m *missedSpool) close(now time.Time) {
	m.store(now)
	m.settle()
	for _, f := range m.sending {
		if f.Handle == (spool.Handle{}) {
			m.by.counts.turnedAway.Add(1)
		}
	}
	if m.spool != nil {
		m.by.counts.turnedAway.Add(m.spool.GivenUp())
		m.complain(m.spool.Close(now))
	}
}

func (m *missedSpool) complain(err error) {
	if err != nil {
		m.trouble.log(m.log, slog.LevelWarn, "trouble with the spool of frames that the network server has missed", "error", err)
	}
}
