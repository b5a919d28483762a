package station

import (
	"io"
	"log/slog"
	"strings"
	"testing"

	"fernmoor.example/reweave/client"
)

func TestAHangUpDoesNotHideThatTheCredentialIsRevoked(t *testing.T) {
	var said strings.Builder
	connected := logConnections(slog.New(slog.NewTextHandler(&said, nil)))
	for range 3 {
		connected("node", io.EOF)
		connected("node", client.TurnedAwayError("the credential is revoked"))
	}
	if strings.Count(said.String(), "EOF") != 1 || strings.Count(said.String(), "revoked") != 1 {
		t.Errorf("the log should have each once:\n%s", &said)
	}
}
