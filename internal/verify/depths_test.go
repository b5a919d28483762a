package verify_test

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/verify"
)

func TestTheDepthsMakeAndPayForTheGuessesOfAWholeSearch(t *testing.T) {
	layout := format.Layout(frame.Lean)
	rapid.Check(t, func(t *rapid.T) {
		next, mostWraps := rapid.Uint32Range(0, 50_000).Draw(t, "next"), rapid.SampledFrom([]int{0, 8, 32, 200}).Draw(t, "wraps")
		meters := []verify.Meter{meter(frame.Lean, 1, next), meter(frame.Lean, 2, next), meter(frame.Lean, 3, next)}
		meters[1].Odds = verify.Remote
		wrap := rapid.SampledFrom([]uint32{1, 32, 128, 512, 4096}).Draw(t, "edge")
		data := send(meters[rapid.IntRange(0, 2).Draw(t, "sender")], next+256*(wrap-1)+rapid.Uint32Range(0, 600).Draw(t, "beyond"))
		meters = meters[:rapid.IntRange(1, 2).Draw(t, "registered")]

		want := verify.Try(layout, data, meters, verify.Window, unlimited)
		whole := verify.FarSearch{MostWraps: mostWraps, Thorough: true}
		for more := !want.OK; more; more = want.Starved {
			failed := want.Failed
			want = whole.Step(layout, data, meters, 256)
			want.Failed += failed
		}

		b, got := verify.NewBudget(0, verify.LeastTraffic), verify.Result{}
		if _, paid := b.StepFromSavings(new(verify.DepthSearch), layout, data, meters, 256); paid {
			t.Fatal("it paid with no savings")
		}
		b.ShareSurplus(time.Hour)
		for depth := verify.Depth(0); depth < verify.Depths && !got.OK; depth++ {
			part := verify.DepthSearch{Depth: depth, MostWraps: mostWraps}
			for more := true; more; more = got.Starved {
				got, _ = b.StepFromSavings(&part, layout, data, meters, 256)
			}
		}
		if paid := int(b.Totals().FailedTrials); got.OK != want.OK || got.FCnt != want.FCnt || paid != want.Failed {
			t.Fatalf("they gave %+v and paid for %d trials, where a whole search gives %+v", got, paid, want)
		}
	})
}
