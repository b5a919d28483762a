package feedserver

import (
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/shard/erased"
	"fernmoor.example/reweave/internal/shard/record"
	"fernmoor.example/reweave/internal/store/feed"
)

// A batch takes whole runs until it has batchBytes, or a filter has passed over batchRuns.
const batchBytes, batchRuns = 32 << 10, 32

// gRPC takes 64 KB from a stream, or one larger message, and then has it wait for the connection's
// writer. On an overloaded node that is a wait for a core, behind all the reports, and small batches
// would fall ever further behind. So for largeFor after a send that took heldUp, they are large,
// while the node has ample memory for them.
const (
	largeBatchBytes  = 448 << 10 // with its last run, it fits a buffer of 512 KB
	largeBatchMemory = 1 << 20   // that buffer, and its encoded copy
	heldUp, largeFor = 10 * time.Millisecond, 5 * time.Second
)

// batch is an api.ReadingBatch or api.VerdictBatch whose records are encoded
// already. A message's fields may come in any order, so they go first.
type batch struct {
	records []byte
	spare   []byte // for records that are being labelled
	rest    api.Message

	shard    uint32
	from, to uint64
}

// Batch is what the server's streams send.
type Batch interface {
	// Offsets returns the stretch of a shard's feed that the batch's records are from. It is empty if there are none.
	Offsets() (shard uint32, from, to uint64)
}

func (b *batch) Offsets() (shard uint32, from, to uint64) { return b.shard, b.from, b.to }

// Streams share their memory for batches, which keeps it in the processor's cache.
var smallBatches, largeBatches = sync.Pool{New: newBatch}, sync.Pool{New: newBatch}

func newBatch() any { return new(batch) }

func (b *batch) SizeVT() int { return len(b.records) + b.rest.SizeVT() }

func (b *batch) MarshalToSizedBufferVT(buf []byte) (int, error) {
	n, err := b.rest.MarshalToSizedBufferVT(buf)
	return n + copy(buf[len(buf)-n-len(b.records):], b.records), err
}

func (b *batch) UnmarshalVT([]byte) error { return errors.ErrUnsupported }

// sendBatch sends the next records that lie before limit. If there are none,
// it sends a batch only if one is due, or the offset has jumped. After a sealed shard's last one it returns errLastBatch.
func (f *follower) sendBatch(out *sharedStream, limit uint64, due bool) (sent bool, err error) {
	out.takeTurn()
	defer out.turn.Release()
	if err := out.Context().Err(); err != nil { // or each shard that waited for its turn would fill a batch for nobody
		return false, status.FromContextError(err).Err()
	}
	jumped, err := f.crossFork()
	if err != nil {
		return false, err
	}
	batches, size := &smallBatches, batchBytes
	if f.server.now() < f.largeUntil {
		// The memory is held before the batch is filled, or all who wait to fill one would count on the same room.
		defer f.server.sending.release(&out.sending)
		if f.server.sending.holdMore(&out.sending, out.queued, largeBatchMemory) {
			batches, size = &largeBatches, largeBatchBytes
		}
	}
	b := batches.Get().(*batch)
	defer batches.Put(b)
	erasures := f.erasures()
	waitedOut, err := f.fillInTurn(out.Context(), b, size, limit)
	if err != nil {
		return false, err
	}
	if len(b.records) == 0 && !due && !waitedOut && !jumped {
		return false, nil
	}
	filledAt := f.server.now()
	types, err := f.takeTypes()
	if err != nil {
		return false, err
	}
	if err := f.addLabels(out.Context(), b); err != nil {
		return false, err
	}
	if f.server.now()-filledAt >= staleAfter && f.erasures() != erasures {
		return false, errErasedMeanwhile
	}
	children := f.children()
	end, sealed := f.feed.End(), children != nil
	if err := f.check(); err != nil { // after the end is read, which emptying the feed sets back
		return false, err
	}
	if err := f.checkUnderstood(); err != nil { // after the batch is filled, so that it has no erased record
		return false, err
	}
	if f.offset < end {
		children = nil
	} else if sealed && !f.followsSplits {
		return false, errMissesSplits
	}
	end, sealed = max(end, f.offset, f.leadersEnd), sealed || f.leadersSealed && !f.replay
	earlier, earlierHistory := f.earlier()
	if f.feed == f.Verdicts {
		b.rest = &api.VerdictBatch{
			Shard: uint32(f.number), NextOffset: f.offset, EndOffset: end, Sealed: sealed, Children: children,
			History: f.historyAt(f.offset), EarlierCursor: earlier, EarlierHistory: earlierHistory, ReadingsEnd: f.readingsEnd(), KeptFromUnixMs: f.keptFrom(),
		}
	} else {
		b.rest = &api.ReadingBatch{
			Shard: uint32(f.number), NextOffset: f.offset, EndOffset: end, Sealed: sealed, Children: children, Replay: f.replay, Types: types,
			History: f.historyAt(f.offset), EarlierCursor: earlier, EarlierHistory: earlierHistory, KeptFromUnixMs: f.keptFrom(),
		}
	}
	f.atOldest = false
	began := f.server.now()
	err = out.send(b, cap(b.records))
	if now := f.server.now(); now-began >= heldUp {
		f.largeUntil = now + largeFor
	}
	if err == nil && children != nil {
		err = errLastBatch
	}
	return true, err
}

// readingsEnd must follow fill. An entry's readings show before its verdicts.
func (f *follower) readingsEnd() uint64 {
	if !f.lateCopiesOnly {
		return 0
	}
	return f.Readings.End()
}

func (f *follower) keptFrom() (unixMs int64) {
	if !f.atOldest || f.KeptFrom == nil {
		return 0
	}
	return f.KeptFrom(f.feed == f.Verdicts)
}

// fill gives a batch about so many bytes of the next records that lie before limit.
func (f *follower) fill(b *batch, size int, limit uint64) error {
	f.resume()
	defer f.pause()
	b.records, b.shard, b.from, b.to = b.records[:0], uint32(f.number), 0, 0
	f.forgetMeters()
	for runs := 0; runs < batchRuns && len(b.records) < size; runs++ {
		run, err := f.take(limit)
		withheld := f.erasures() // after the read, so that it is no older
		if err == nil && run.First < run.End && run.First < f.floor(withheld) {
			f.offset = run.First
			err = f.notKept()
		}
		if f.atOldest && status.Code(err) == codes.OutOfRange { // it was trimmed just now, so the batch begins again
			if err := f.seekOldest(); err != nil {
				return err
			}
			b.records, b.from, b.to, f.origins, runs = b.records[:0], 0, 0, f.origins[:0], -1
			f.forgetMeters()
			continue
		}
		if err != nil && len(b.records) == 0 {
			return err
		} else if err != nil || run.First >= run.End {
			return nil // the reader gets the sound records before it meets the error
		}
		if runs == 0 {
			b.from = run.First
		}
		b.to = run.End
		if f.feed == f.Verdicts {
			b.records, err = f.appendVerdicts(b.records, run, withheld)
		} else {
			b.records, err = f.appendReadings(b.records, run, withheld)
		}
		if errors.Is(err, errMissesDoubts) {
			return err
		} else if err != nil {
			return status.Error(codes.Internal, err.Error())
		}
	}
	return nil
}

// skippedBefore returns by how much a run's offsets are ahead of its positions.
func (f *follower) skippedBefore(run feed.Run) uint64 {
	position, _ := f.feed.Forks().Position(run.First) // a record has it
	return run.First - position
}

func (f *follower) appendReadings(dst []byte, run feed.Run, withheld *erased.List) (_ []byte, err error) {
	skipped := f.skippedBefore(run)
	for offset, stored := range run.All() {
		if withheld.HasReading(offset-skipped, stored) {
			stored = record.ErasedReading
		} else if standIn := f.sieve.standIn(stored); standIn != nil {
			if stored = standIn; !f.followsSplits && !f.replay {
				return dst, errMissesDoubts
			}
		}
		if f.erasedOnly && !record.IsErased(stored) || !f.stations.heardAny(stored) || !f.selection.mayHaveReading(stored) {
			continue
		}
		if f.withTypes {
			f.origins = append(f.origins, record.OriginOf(stored))
		}
		f.noteMeter(record.ReadingEUI(stored), len(dst))
		dst, err = record.AppendReading(dst, offset, stored)
		if err != nil {
			break
		}
	}
	return dst, err
}

func (f *follower) appendVerdicts(dst []byte, run feed.Run, withheld *erased.List) ([]byte, error) {
	skipped := f.skippedBefore(run)
	for offset, stored := range run.All() {
		if f.lateCopiesOnly && !record.IsLateCleanCopy(stored) || !f.stations.has(record.VerdictStation(stored)) {
			continue
		}
		if withheld.HasVerdict(offset-skipped, stored, f.Format) {
			if f.stations == nil && f.selection == nil && !f.repeatsOnly && !f.lateCopiesOnly { // or else its reader expects gaps
				dst = record.AppendErasedVerdict(dst, offset)
			}
			continue
		}
		report, finding, err := record.ParseVerdict(stored)
		if err != nil {
			return dst, err
		}
		if (!f.repeatsOnly || len(finding.Repeat) > 0) && f.selection.hasVerdict(report, &finding) {
			f.noteMeter(finding.EUI, len(dst))
			dst = record.AppendVerdict(dst, offset, report, &finding, record.IsLateCleanCopy(stored))
		}
	}
	return dst, nil
}
