package server

import (
	"log/slog"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
)

func TestAStreamThatGaveNothingIsLoggedOnlyIfItWasRefusedForGood(t *testing.T) {
	for code, lines := range map[codes.Code]int{codes.Unavailable: 0, codes.PermissionDenied: 1, codes.OutOfRange: 1} {
		var log strings.Builder
		_ = logRead(slog.New(slog.NewTextHandler(&log, nil)), "/Feed/Replay", nil, func(grpc.ServerStream) error { return status.Error(code, "") })
		if strings.Count(log.String(), "\n") != lines || strings.Count(log.String(), "read refused") != lines {
			t.Errorf("after %v the log says %q", code, &log)
		}
	}
}

type anyStream struct{ grpc.ServerStream }

func (anyStream) RecvMsg(any) error { return nil }
func (anyStream) SendMsg(any) error { return nil }

type offsets struct{ from, to uint64 }

func (o offsets) Offsets() (shard uint32, from, to uint64) { return 4, o.from, o.to }

func TestALookAtAFeedsEndIsLoggedOnlyIfItGetsARecord(t *testing.T) {
	look, fromCursor := &api.ReadRequest{ShardsFromNewest: []uint32{4}}, &api.ReadRequest{Cursors: []*api.Cursor{{Shard: 4, Offset: 7}}}
	for _, c := range []struct {
		request *api.ReadRequest
		batches []offsets
		lines   int
	}{{look, []offsets{{7, 7}}, 0}, {look, []offsets{{7, 7}, {7, 8}, {8, 9}}, 2}, {fromCursor, []offsets{{7, 7}}, 2}} {
		var log strings.Builder
		_ = logRead(slog.New(slog.NewTextHandler(&log, nil)), "/Feed/ReadReadings", anyStream{}, func(s grpc.ServerStream) error {
			_ = s.RecvMsg(c.request)
			for _, b := range c.batches {
				if _ = s.SendMsg(b); b.from < b.to && !strings.Contains(log.String(), "read began") {
					t.Errorf("%v: a record was sent before the first line", c)
				}
			}
			return status.Error(codes.Canceled, "")
		})
		if strings.Count(log.String(), "\n") != c.lines {
			t.Errorf("%v: the log says %q", c, &log)
		}
	}
}
