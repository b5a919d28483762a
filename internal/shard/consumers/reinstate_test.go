package consumers

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	"fernmoor.example/reweave/internal/shard/commandpb"
)

func TestOnlyAHolderWhoseClaimWasLostIsReinstated(t *testing.T) {
	const fork, onRecord = 100, 5
	for _, c := range []struct {
		sent, holder, handled uint64
		want                  string
	}{
		{10, 6, 50, "OK [{0 50}] 50"},
		{80, 6, 50, "OK [{0 50}] 80"},
		{10, 6, 0, "OK [] 10"},
		{10, 4, 50, "Aborted [] 10"},
		{10, 6, 101, "Aborted [] 10"},
		{101, 6, 50, "Aborted [] 101"},
	} {
		s := New(func() uint64 { return 200 })
		s.Register("c")
		s.Claim(&commandpb.Claim{Name: "c", Holder: onRecord, Stream: 1})
		s.Advance(&commandpb.Advance{Name: "c", Holder: onRecord, Stream: 1, To: c.sent})
		claim := &commandpb.Claim{Name: "c", Holder: c.holder, Stream: 2, Handled: &c.handled, Keeps: true}
		s.Reinstate(claim, fork)
		code := codes.Code(s.Claim(claim).Code)
		if got := fmt.Sprint(code, s.spansOf("c"), s.consumer("c").sent); got != c.want || s.Check() != nil {
			t.Errorf("%+v gave %q, %v", c, got, s.Check())
		}
	}
}
