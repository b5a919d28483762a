package verify_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/verify"
)

// listed returns one of a list's meters. Its true key is that of list 0.
func listed(list, i int) []verify.Meter {
	m := meter(frame.Plain, list, 1000)
	m.Session.Addr, m.ID, m.Unproven = frame.DevAddr(i), uint32(list), true
	return []verify.Meter{m}
}

func firstFrame(i int) []byte { return bare(listed(0, i)[0], 1000) }

// owing returns a budget of which station 1 has spent its half: on so many true frames under wrong keys, and then on forgeries.
func owing(trueFrames int) *verify.Budget {
	b := verify.NewBudget(0, 0)
	b.AllowRefunds(0)
	for i := range 320 {
		data := firstFrame(i)
		if i >= trueFrames {
			data = forgedAt(listed(0, i)[0], 1000)
		}
		b.Clean(0, 1, plain, data, listed(1, i))
	}
	return b
}

func TestAStationIsPardonedJustWhatItsTrueFramesCost(t *testing.T) {
	for _, trueFrames := range []int{0, 100, 320} {
		b := owing(trueFrames)
		for i := range trueFrames {
			if !resolves(b, firstFrame(i), listed(0, i)) {
				t.Fatalf("frame %d of %d was not believed", i, trueFrames)
			}
			resolves(b, firstFrame(i), listed(0, i)) // which wins no second pardon
		}
		if left := b.LowestPlainBucket(); left != 320 {
			t.Errorf("%d pardons left %g trials in the bucket", trueFrames, left)
		}
		for i := 1000; i < 3000; i++ {
			b.Clean(0, 1, plain, firstFrame(i), listed(1, i))
		}
		// Each trial lowers the bucket, and raises the debt.
		if more := int(b.Totals().PlainFailedTrials) - 320; more != trueFrames/2 {
			t.Errorf("after %d pardons the station could spend %d more trials", trueFrames, more)
		}
	}
}

func TestOnlyAChargedFrameHasAnAppealAndOnlyAfterAPut(t *testing.T) {
	b := owing(320)
	prompted, _ := b.NewResolver([]verify.Frame{{Layout: plain, Data: firstFrame(0), Station: 1, Meters: listed(0, 0)}}, nil).Step(0, math.MaxInt)
	if len(prompted.Proven) > 0 || resolves(b, firstFrame(320), listed(0, 320)) {
		t.Error("a station that is shut out was believed")
	}
	if !bytes.Equal(b.AppendPlain(nil, 0), owing(320).AppendPlain(nil, 0)) {
		t.Error("a match that was not believed changed the buckets")
	}
}

func TestAppealsAndPardonsOutlastAnElectionAndASplit(t *testing.T) {
	b, next := owing(320), verify.NewBudget(0, 0)
	saved := b.AppendPlain(nil, 0)
	resolves(b, firstFrame(0), listed(0, 0))
	resolves(b, firstFrame(1), listed(2, 1))
	next.RestorePlain(b.AppendCharges(saved), 0, 0)
	if saved = b.AppendPlain(nil, 0); !bytes.Equal(next.AppendPlain(nil, 0), saved) {
		t.Error("the next leader has other buckets")
	}
	next.RestorePlain(verify.HalfOfPlain(saved, 2), 0, 0)
	if !resolves(next, firstFrame(2), listed(0, 2)) || !next.PlainChanged() {
		t.Error("a child gave no pardon")
	}
}

// The file has the buckets of owing(320), and then the records of frame 0's pardon and of frame 1's second failure.
func TestTheFrozenAppealsAndPardonKeepTheirMeaning(t *testing.T) {
	saved, err := os.ReadFile("testdata/level5.risk")
	if err != nil {
		t.Fatal(err)
	}
	const half = "60e147d02b8e18a247705104c8e9996891a17ab29cefc918f09ec162797095a5"
	if got := fmt.Sprintf("%x", sha256.Sum256(verify.HalfOfPlain(saved, 2))); got != half {
		t.Errorf("a split gives other bytes than it did, with the hash %s", got)
	}
	b := verify.NewBudget(0, 0)
	b.RestorePlain(saved, 0, 0)
	for i := range 320 {
		if believed := resolves(b, firstFrame(i), listed(0, i)); believed != (i > 0) {
			t.Fatalf("frame %d believed: %t", i, believed)
		}
	}
	for i := 1000; i < 3000; i++ {
		b.Clean(0, 1, plain, firstFrame(i), listed(1, i))
	}
	if spent := b.Totals().PlainFailedTrials; spent != 319/2 {
		t.Errorf("the station could spend %d of the last 319 trials, though it should owe nothing", spent)
	}
}

// An earlier release would take its record for a charge.
func TestNoAppealIsSavedUntilTheUpgradeIsFinal(t *testing.T) {
	b := verify.NewBudget(0, 0)
	b.Clean(0, 1, plain, firstFrame(0), listed(1, 0))
	if saved := b.AppendCharges(nil); len(saved) != 16 {
		t.Errorf("one failure saved % x", saved)
	}
}

// A forger that is shut out has its frames tried under the keys of a new list. Some match, and win it pardons.
func TestAppealsAreChargedForTheWrongDeliveriesOfAShortenedMIC(t *testing.T) {
	const bits = 4
	random := rand.New(rand.NewPCG(1, 2))
	var charged, wrong float64
	for range 100 {
		b, first := verify.NewBudget(0, 0), random.IntN(1<<30)
		b.AllowRefunds(0)
		for i := first; i < first+400; i++ {
			b.Clean(0, 1, plain, firstFrame(i), listed(1, i))
		}
		b.ShortenMIC(bits)
		before := b.Totals().PlainFailedTrials
		for _, i := range random.Perm(400) {
			if resolves(b, firstFrame(first+i), listed(2, first+i)) {
				wrong++
			}
		}
		charged += float64(b.Totals().PlainFailedTrials - before)
	}
	want := charged / (1<<bits - 1)
	t.Logf("%.0f charged trials foretell %.0f wrong deliveries; seen %.0f", charged, want, wrong)
	if want < 100 || math.Abs(wrong-want) > 3.5*math.Sqrt(want) {
		t.Fail()
	}
}
