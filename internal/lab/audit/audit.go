// Package audit checks a recorded history against Reweave's promises. It is
// written from the API and the docs alone, and shares no code with the server.
//
// The history is fed to an Auditor as it happens, from any goroutines:
//
//	tx := a.Sent(Transmission{...})     // what a meter truly sent
//	a.Offered(at, station, report, tx)  // before the report can reach a node
//	a.Acked(at, station, id)            // or Refused
//	a.Reader("r").Readings(at, batch)   // keep the Reader; see also Subscription
//	a.VerdictReader("v").Verdicts(at, batch)
//	for !a.Pending().None() { ... }     // wait, for as long as you care to
//	result := a.Finish()
//
// Arguments are not kept. A report costs about 10 bytes of memory once it is settled, and a
// transmission about 56. Every event also goes into a diary, of which all but the newest
// 384 MB lies in a file. Finish takes from there the evidence for each violation.
//
// Whether a copy is damaged is decided by its bytes. Elsewhere fingerprints stand for
// bytes, where two that agree by chance can hide a violation. They could invent one only if a
// meter used a counter for two payloads that agree in 64 bits, and the evidence would show both.
package audit

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Deadline is the time that promise 4 allows from acknowledgement to verdict.
	Deadline = 10 * time.Second
	// Lag is how long a transmission's copies may take to reach the service.
	Lag = 3 * time.Second
	// Hold is the least time that promise 4 gives a damaged copy.
	Hold = 4 * time.Second
)

// Config says what an Auditor covers. The zero value covers everything.
type Config struct {
	// Audited, if set, picks the meters whose whole history this Auditor is
	// given. Others' readings are checked for their offsets only, and verdicts
	// on reports that it was not told of are passed over.
	Audited func(devEUI uint64) bool
	// Agent, if set, picks the stations whose reports are made by a real agent, and
	// so cannot be recorded. What they heard is recorded with Relayed, and must be undamaged.
	Agent func(station uint64) bool
	// Earlier, if set, gives the payload that a meter sent with a counter before this history began.
	// A second pass may still recover such a reading, once.
	Earlier func(devEUI uint64, fcnt uint32) (payload []byte, sent bool)
	// FrameBytes is the memory for the newest frames, for a caller that tells of them long before their copies. It is at least 128 MB.
	FrameBytes int
	// Start is no later than anything in the history. It defaults to an hour ago.
	Start time.Time
	// Dir takes the diary and the evidence. It defaults to the directory for temporary files.
	Dir string

	// shrink halves the diary's memory so many times, in tests.
	shrink int
}

// Auditor checks one history. Its methods are safe for concurrent use.
type Auditor struct {
	config Config
	start  time.Time

	meters   [stripes]meterStripe
	stations stationTable
	readings sightings
	verdicts sightings
	waits    [stripes]waits
	findings findings
	diaries  [stripes]diary
	archive  *archive
	sources  sources

	reports, acked, refused, refusals count
	unresolved, owed                  count
	delivered, deliveredRecovered     count
	verdictCount                      count
	deliveredEarlier                  atomic.Int64
	lossAccepted                      atomic.Bool

	finishing sync.Once
	result    Result

	mu            sync.Mutex
	excused       []period
	overdue       []overdue
	subscriptions map[string]*Subscription
	fromEarlier   sync.Map // has the earlierReadings that were delivered
	restarted     sync.Map // has the EUIs
	corrected     sync.Map // from a mistyped EUI to the right one
}

// stripes is the number of locks over which meters and waits are spread.
const stripes = 64

// New returns an Auditor for an empty history.
func New(config Config) *Auditor {
	return &Auditor{config: config, start: cmp.Or(config.Start, time.Now().Add(-time.Hour)), subscriptions: map[string]*Subscription{}, archive: newArchive(config.Dir)}
}

func (a *Auditor) audits(devEUI uint64) bool {
	return a.config.Audited == nil || a.config.Audited(devEUI)
}

func (a *Auditor) byAgent(station uint64) bool {
	return a.config.Agent != nil && a.config.Agent(station)
}

// Acknowledged counts the reports that are, so far.
func (a *Auditor) Acknowledged() int64 { return a.acked.Load() }

// Pending counts what the service still owes.
type Pending struct {
	// Unacked reports were offered, and so far refused or not answered.
	Unacked int64
	// Unresolved reports were acknowledged, and have no verdict yet.
	Unresolved int64
	// Readings have an acknowledged clean copy, or a verdict that names them,
	// and have not reached a consumer yet.
	Readings int64
}

// None reports whether the history is complete.
func (p Pending) None() bool { return p == Pending{} }

// Pending returns what is outstanding now.
func (a *Auditor) Pending() Pending {
	return Pending{Unacked: a.reports.Load() - a.acked.Load(), Unresolved: a.unresolved.Load(), Readings: a.owed.Load()}
}
