package commands_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
	"fernmoor.example/reweave/internal/lab/long"
)

func TestNoAnswerTakesAnUncertainTimeForAFact(t *testing.T) {
	long.Skip(t)
	s := newSite(t)
	m, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	eui, mistyped := fmt.Sprintf("%016x", m.eui), m
	mistyped.AppSKey[15] ^= 1
	s.run("meters add " + mistyped.arguments())
	ruined := m.report(4)
	for i := 8; i < len(ruined.Frame); i++ {
		ruined.Frame[i] ^= byte(i)
	}
	guess := time.Now().Add(-24 * time.Hour)
	s.check(station.OfferUncertain(m.report(0), guess))
	s.transmit(station, 2, m)
	s.transmit(station, 3, m)
	s.check(station.OfferUncertain(ruined, guess))
	s.transmit(station, 5, m)
	await.Until(s, "the failed copy's verdict", func() bool { return strings.Contains(s.run("meters history "+eui), "1 failed cop") })

	for command, guesses := range map[string]int{"meters history %s": 2, "explain %s 0": 1, "explain %s 2": 0, "explain %s 4": 1} {
		if said := s.run(fmt.Sprintf(command, eui)); strings.Count(said, "(a guess)") != guesses {
			t.Errorf("%s should mark %d times, and says:\n%s", command, guesses, said)
		}
	}
	s.run("meters add "+m.arguments(), "changed the AppSKey")
	if corrections := s.keyedLines("meters correct --since 1h --wrong-key all " + eui); len(corrections) != 4 {
		t.Errorf("%d of 4 readings are corrected", len(corrections))
	}
}
