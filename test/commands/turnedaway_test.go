package commands_test

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

// An agent's log tells a refusal from a hang-up by this type.
func TestARevokedStationIsTurnedAway(t *testing.T) {
	s := newSite(t)
	s.run("credential issue station " + gateway)
	held := must(client.LoadCredential(filepath.Join(s.work, "station-"+gateway+".pem")))
	var turnedAway atomic.Bool
	s.station(held, client.StationOptions{OnConnection: func(_ string, err error) {
		if errors.As(err, new(client.TurnedAwayError)) {
			turnedAway.Store(true)
		}
	}})
	s.run("credential revoke station " + gateway)
	await.Until(s, "the refusal", turnedAway.Load)
}
