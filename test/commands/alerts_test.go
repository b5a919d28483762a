package commands_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/localcluster"
)

// status returns what the command prints, whatever its exit code.
func (s *site) status() string {
	said, _ := s.command("status").Output()
	return string(said)
}

func metricsOf(n *localcluster.Node) string {
	response, err := http.Get("http://" + n.HTTP + "/metrics")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

func TestASilenceRaisesAnAlertAndOutlastsEveryNode(t *testing.T) {
	s := newSite(t)
	fleet := s.register(200)
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, fleet...)
	for i := range uint32(4) {
		station := s.station(s.credential(fmt.Sprintf("station:%016x", i+1)), client.StationOptions{})
		s.transmit(station, i+1, fleet...)
		station.Close()
	}
	for _, n := range s.Nodes() {
		await.Until(s, "the alerts", func() bool {
			text := metricsOf(n)
			return strings.Contains(text, "\nreweave_alerts 2\n") && strings.Contains(text, `reweave_problems{kind="silence",risk="losing"} 1`)
		})
	}

	s.check(s.Node(1).Restart(s.ctx))
	s.Node(2).Kill()
	s.check(os.RemoveAll(s.Node(2).Data))
	s.check(s.Node(2).Restart(s.ctx))
	s.check(s.Node(3).Restart(s.ctx))
	if said := s.status(); !strings.Contains(said, "No station has reported") || !strings.Contains(said, "of the last day's 5 stations are not connected") {
		t.Errorf("after the restarts, status says\n%s", said)
	}
}
