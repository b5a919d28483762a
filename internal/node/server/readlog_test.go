package server

import (
	"log/slog"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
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
