package shard

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/knownbug"
	"fernmoor.example/reweave/internal/store/numbering"
)

func TestARestoreRepeatsAnHeirsErasureWhicheverMeterWasErasedFirst(t *testing.T) {
	for first := range 2 {
		e := newEstate(t)
		backup := imageBytes(t, e.home.state)
		e.handOver()
		f := e.hear(e.holder())
		e.pass(time.Hour)
		e.eraseMeter(e.holders[first])
		e.eraseMeter(e.holders[1-first])
		e.restore(backup)
		e.arrive(f, e.home, false)
		if reading, verdict := e.serves(f); reading || verdict {
			t.Errorf("holder %d was erased first. The reading is served: %v, and its verdict: %v", first, reading, verdict)
		}
	}
}

func TestAStaleSurvivorsReportsStillPrecedeTheErasureThatItMissed(t *testing.T) {
	w, m := newTwoShards(t), newMeter(1, frame.Lean, 0)
	w.home.put(m)
	w.arrive(w.hear(m), w.away, true)
	w.wait(time.Minute)
	stale := w.away
	w.away = (&rig{t: t, ample: true}).start()
	w.erase(m)
	w.home.put(m)

	w.away = stale
	w.wait(time.Second)
	stale.applyEntry(stale.leader.Fork(numbering.Base(1, 0)))
	stale.elect()
	w.wait(time.Minute)
	w.arrive(w.hear(m), stale, true)
	w.wait(time.Minute)
	w.searching = nil
	w.readAgain(stale)
	for _, request := range w.searching {
		w.home.try(request)
	}
	w.home.wantOnly(m, 1)
}

func TestAnErasureThatIsRepeatedAfterASplitSparesTheHeirsReports(t *testing.T) {
	repeat := func(afterSplit bool) error {
		e := newEstate(t)
		e.eraseMeter(e.holder())
		e.handOver()
		f := e.hear(e.holder())
		e.arrive(f, e.home, true)
		if e.pass(time.Hour); afterSplit {
			e.split()
		}
		e.eraseMeter(e.holders[0])
		if _, verdict := e.serves(f); !verdict {
			return errors.New("the heir's report is withheld")
		}
		return nil
	}
	if err := repeat(false); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "repeated-erasure-after-split", func() error { return repeat(true) })
}

func TestARestoreSparesTheHeirOfOneOfTwoKeysAtAnAddress(t *testing.T) {
	erase := func(thenRestore bool) error {
		e := newEstate(t)
		for _, key := range [][]byte{bytes.Repeat([]byte{7, 9, 1, 3}, 4), e.holder().NwkSKey} {
			e.holder().NwkSKey = key
			e.register()
		}
		backup := imageBytes(t, e.home.state)
		e.handOver()
		f := e.hear(e.holder())
		e.pass(time.Hour)
		if e.eraseMeter(e.holders[0]); thenRestore {
			e.restore(backup)
		}
		e.arrive(f, e.home, false)
		if reading, _ := e.serves(f); !reading {
			return errors.New("the heir's reading is withheld")
		}
		return nil
	}
	if err := erase(false); err != nil {
		t.Error(err)
	}
	knownbug.Expect(t, "restore-misses-a-handover", func() error { return erase(true) })
}
