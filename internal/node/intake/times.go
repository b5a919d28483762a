package intake

import (
	"math"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/base/timing"
)

const (
	mostWaitedLongerS = 365 * 24 * 3600
	mostWaitedMs      = math.MaxUint32 + 1000*mostWaitedLongerS
)

// heardTime is when a report was heard. It begins at a batch's first, and advances through the others.
type heardTime struct {
	cameAtMs, waitedMs int64
	latestMs           int64 // whatever the station says
	zeroMs             int64 // as in outbox
	guessed            bool
}

func (in *Intake) date(batch *api.ReportBatch, cameAtMs int64, now time.Duration) heardTime {
	return heardTime{
		cameAtMs: cameAtMs,
		waitedMs: int64(batch.WaitedMs) + 1000*int64(min(batch.WaitedLongerS, mostWaitedLongerS)),
		latestMs: in.recall.Load().latestMs(batch, cameAtMs),
		zeroMs:   cameAtMs - now.Milliseconds(),
		guessed:  batch.WaitUncertain || batch.WaitedLongerS > mostWaitedLongerS,
	}
}

func (h *heardTime) advance(gapMs int32) { h.waitedMs -= int64(gapMs) }

func (h *heardTime) unixMs() int64 { return min(h.cameAtMs-min(h.waitedMs, mostWaitedMs), h.latestMs) }

func (h *heardTime) uncertain() bool { return h.guessed || h.waitedMs > mostWaitedMs }

// late reports whether its siblings may have come and gone.
func (h *heardTime) late() bool {
	return h.guessed || h.waitedMs > timing.UplinkLag.Milliseconds()
}
