package backup

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc"

	"fernmoor.example/reweave/internal/cluster/peerpb"
)

// bookNode has the days 1 to 3, of which it cannot read those from badFrom on.
type bookNode struct {
	node
	badFrom uint32
	hangs   bool
}

func (bookNode) ListDays(context.Context, *peerpb.ListDaysRequest, ...grpc.CallOption) (*peerpb.DayList, error) {
	return &peerpb.DayList{AsOfUnixMs: map[uint32]int64{1: 1, 2: 1, 3: 1}}, nil
}

func (n bookNode) GetDay(ctx context.Context, r *peerpb.DayRequest, _ ...grpc.CallOption) (*peerpb.Day, error) {
	if r.Day < n.badFrom {
		return &peerpb.Day{Day: r.Day}, nil
	} else if n.hangs {
		<-ctx.Done()
	}
	return nil, errors.New("input/output error")
}

func TestADayThatOneNodeCannotReadComesFromAnother(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var file bytes.Buffer
			packed, _ := zstd.NewWriter(&file, zstd.WithEncoderConcurrency(1))
			ctx, cancel := context.WithTimeout(t.Context(), 2*dayPatience-time.Second)
			defer cancel()
			if err := errors.Join(copyDays(ctx, &writer{packed: packed}, map[uint32]node{1: bookNode{badFrom: 1, hangs: hangs}, 2: bookNode{badFrom: 3}}), packed.Close()); err != nil {
				t.Fatal(err)
			}
			unpacked, _ := zstd.NewReader(&file, zstd.WithDecoderConcurrency(1))
			defer unpacked.Close()
			var days []uint32
			for from, d := (&reader{messages: bufio.NewReader(unpacked)}), new(peerpb.Day); from.read(d) == nil && d.Day != 0; {
				days = append(days, d.Day)
			}
			if !slices.Equal(days, []uint32{1, 2}) {
				t.Errorf("the backup has the days %v", days)
			}
		})
	}
}
