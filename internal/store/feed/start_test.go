package feed

import (
	"bytes"
	"errors"
	"math"
	"syscall"
	"testing"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/vfs/fake"
)

// small is a feed of tiny segments, on a disk of its own.
type small struct {
	*Feed
	disk *fake.Disk
}

const tinySegment = 4

func newSmall(t *testing.T, records int) *small {
	s := &small{disk: fake.New(1)}
	s.Feed = New("/feed", Options{FS: s.disk.Mount(loop.System), SegmentBlocks: tinySegment})
	fill(s.Feed, records)
	s.restart(t, func() {})
	return s
}

func (s *small) restart(t *testing.T, meanwhile func()) {
	saved := checkpoint(t, s.Feed)
	s.Close()
	meanwhile()
	s.Feed = New("/feed", s.Options)
	must(t, s.Load(bytes.NewReader(saved)))
}

func (s *small) lose(t *testing.T, from, to uint64) {
	s.restart(t, func() {
		for segment := from; segment < to; segment++ {
			s.disk.Delete(s.files.path(segment))
		}
	})
}

func (s *small) receive(t *testing.T, from *small) {
	var wire bytes.Buffer
	must(t, from.Capture().Send(&wire, s.Have()))
	install, err := s.Receive(&wire)
	must(t, err)
	install()
}

func unbounded() uint64 { return math.MaxUint64 }

func TestASnapshotFromAFeedThatLostItsStartDeletesOnlyWhatIsNotNeeded(t *testing.T) {
	for _, needed := range []uint64{0, 300} {
		whole, sender, receiver := newSmall(t, 600), newSmall(t, 600), newSmall(t, 200)
		sender.lose(t, 0, receiver.Have()/tinySegment+2)
		receiver.Needed = func() uint64 { return needed }
		receiver.receive(t, sender)
		receiver.restart(t, func() {})
		if kept := receiver.first == 0; kept != (needed == 0) || kept != receiver.Damaged() {
			t.Fatalf("with %d needed, it begins at block %d, and is damaged: %t", needed, receiver.first, receiver.Damaged())
		} else if !kept {
			continue
		}
		for sender.first > 0 { // across the gap that neither has
			if err := sender.Extend(receiver.Blocks); err != nil && !errors.Is(err, ErrCorrupt) {
				t.Fatal(err)
			}
		}
		expect(t, sender.Feed, 0, 150)
		for _, f := range []*small{sender, receiver} {
			must(t, f.Mend(whole.Blocks))
			expect(t, f.Feed, 0, 600)
		}
	}
}

func TestASnapshotDropsOnlyHistoryThatHasExpiredOrWasNotAskedFor(t *testing.T) {
	for name, c := range map[string]struct {
		unexpired, asked uint64
		kept             bool
	}{"lost by the sender": {0, math.MaxUint64, true}, "expired": {250, math.MaxUint64, false}, "not asked for": {0, 1, false}} {
		sender, receiver := newSmall(t, 600), newSmall(t, 200)
		sender.lose(t, 0, receiver.Have()/tinySegment+2)
		receiver.Retained = func() (from, asked uint64) { return c.unexpired, c.asked }
		if receiver.receive(t, sender); (receiver.first == 0) != c.kept || receiver.StartInDoubt() != (c.asked > 1) {
			t.Errorf("%s: it begins at block %d, and will ask for more: %t", name, receiver.first, receiver.StartInDoubt())
		}
	}
}

func TestDamageIsRememberedUntilItIsMended(t *testing.T) {
	whole, sender, receiver := newSmall(t, 300), newSmall(t, 300), newSmall(t, 0)
	sender.lose(t, 2, 3)
	if sender.Mend(receiver.Blocks) == nil {
		t.Fatal("it was mended from nothing")
	}
	receiver.receive(t, sender)
	if receiver.restart(t, func() {}); !receiver.Damaged() {
		t.Fatal("a restart has forgotten the hole")
	}
	must(t, receiver.Mend(whole.Blocks))
	if receiver.restart(t, func() {}); receiver.Damaged() {
		t.Error("it is damaged again")
	}
}

func TestLostHistoryIsRegainedUnlessItWouldHaveBeenTrimmed(t *testing.T) {
	whole := newSmall(t, 300)
	for name, c := range map[string]struct {
		expired, room uint64
		running       bool
		want          int
	}{
		"lost": {0, math.MaxUint64, false, 2}, "lost while running": {0, math.MaxUint64, true, 2}, "expired": {250, math.MaxUint64, false, 0}, "with no room": {0, 1, false, 0},
	} {
		f := newSmall(t, 300)
		if c.running {
			f.disk.Delete(f.files.path(0))
			f.disk.Delete(f.files.path(1))
			must(t, f.Trim(Retention{Needed: math.MaxUint64, MaxBytes: math.MaxUint64}))
		} else {
			f.lose(t, 0, 2)
		}
		f.Expire(c.expired)
		if _, err := f.Numbered().Oldest(); (err == nil) != (c.expired > 0) {
			t.Errorf("%s: before it has asked, its oldest gives %v", name, err)
		}
		segments, err := regainAll(f.Feed, func() uint64 { return c.room }, whole.Blocks)
		if _, unsure := f.Numbered().Oldest(); segments != c.want || err != nil || unsure != nil || f.StartInDoubt() {
			t.Errorf("%s: %d segments came, with %v and %v", name, segments, err, unsure)
		}
	}
}

func TestHistoryIsServedWhileAReplicaThatMayHaveMoreIsAway(t *testing.T) {
	whole, f := newSmall(t, 300), newSmall(t, 300)
	f.lose(t, 0, 1)
	_, err := regainAll(f.Feed, unbounded, func(uint64, int) ([]byte, error) { return nil, errors.New("no answer") })
	if _, unsure := f.Numbered().Oldest(); err == nil || unsure != nil {
		t.Fatalf("got %v and %v", err, unsure)
	}
	_, err = regainAll(f.Feed, unbounded, whole.Blocks)
	must(t, err)
	expect(t, f.Feed, 0, 300)
}

func TestACheckpointDeletesNothingThatIsBeingFetched(t *testing.T) {
	whole, f := newSmall(t, 300), newSmall(t, 300)
	f.lose(t, 0, 1)
	must(t, f.Extend(func(first uint64, _ int) ([]byte, error) {
		checkpoint(t, f.Feed)
		return whole.Blocks(first, 1)
	}))
	expect(t, f.Feed, 0, 300)
}

func TestAPowerCutAfterATrimLeavesNoDamage(t *testing.T) {
	f := newSmall(t, 1000)
	for needed := uint64(100); needed < 1000; needed += 100 {
		saved := checkpoint(t, f.Feed)
		must(t, f.Trim(Retention{Needed: needed}))
		f.disk.Crash()
		f.FS = f.disk.Mount(loop.System)
		f.Feed = New("/feed", f.Options)
		if must(t, f.Load(bytes.NewReader(saved))); f.Damaged() {
			t.Fatalf("it is damaged, after a trim to %d", needed)
		}
	}
}

func TestAConsumerSoonLeavesADiskThatFailsEveryRead(t *testing.T) {
	f, reads := newSmall(t, 1000), 0
	f.disk.Fault = func(op fake.Op, _ string) error {
		if op != fake.Read {
			return nil
		}
		reads++
		return syscall.EIO
	}
	if _, err := f.Numbered().NewReader().Read(0); !errors.Is(err, syscall.EIO) || reads > 2*mostRefused {
		t.Errorf("it gave %v after %d reads", err, reads)
	}
}

func TestAReadThatIsRefusedIsNoReasonToOverwriteABlock(t *testing.T) {
	f := newSmall(t, 300)
	f.lose(t, 2, 3)
	f.disk.Fault = func(op fake.Op, _ string) error { return map[fake.Op]error{fake.Look: syscall.EMFILE}[op] }
	if err := f.Mend(func(uint64, int) ([]byte, error) { return nil, ErrExpired }); !errors.Is(err, syscall.EMFILE) || f.lostBefore != 0 {
		t.Errorf("it gave %v, and gave up the blocks before %d", err, f.lostBefore)
	}
}

// Each of its processes lives for one call. Its first file is recent, as after it has been mended.
func TestScrubReachesTheLastSegmentOfANodeThatKeepsRestarting(t *testing.T) {
	f := newSmall(t, 200)
	old := time.Now()
	time.Sleep(time.Millisecond)
	first, err := f.Blocks(0, 1)
	must(t, err)
	_, err = f.replace(0, first, 0)
	must(t, err)
	f.disk.Rot(f.files.path(f.written/tinySegment - 1))
	for range 1000 { // with seven segments, all miss it with a chance of 1e-66
		if f.Scrub(old); f.Damaged() {
			return
		}
		f.restart(t, func() {})
	}
	t.Error("the rot was never found")
}

func regainAll(f *Feed, room func() uint64, fetch Fetch) (segments int, err error) {
	for ; ; segments++ {
		if fetched, err := f.Regain(room, fetch); !fetched {
			return segments, err
		}
	}
}
