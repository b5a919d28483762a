package commands_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
	"fernmoor.example/reweave/internal/lab/await"
)

// keyedLine is what tail prints of a reading's keys.
type keyedLine struct {
	line
	Fingerprint    string `json:"app_s_key_fingerprint"`
	RelayedPayload string `json:"relayed_payload"`
	Correction     bool
}

func (s *site) keyedLines(command string) (all []keyedLine) {
	s.Helper()
	for text := range strings.Lines(s.run(command)) {
		var l keyedLine
		s.check(json.Unmarshal([]byte(text), &l))
		all = append(all, l)
	}
	return all
}

func TestAWrongAppSKeyIsNoticedAndItsReadingsAreCorrected(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(6), s.station(s.credential("station:"+gateway), client.StationOptions{})
	victim, mistyped := fleet[3], fleet[3]
	mistyped.AppSKey[15] ^= 1
	eui := fmt.Sprintf("%016x", victim.eui)
	s.run("meters add "+mistyped.arguments(), "changed the AppSKey")
	for fcnt := range uint32(5) {
		s.transmit(station, fcnt, fleet...)
	}
	delivered := s.delivered(30)
	status := func() string {
		said, _ := s.command("status").Output()
		return string(said)
	}
	await.Until(s, "status to name the meter", func() bool { return strings.Contains(status(), eui) })
	if said := status(); !strings.Contains(said, "The payloads of 1 meter look random") {
		t.Errorf("status says:\n%s", said)
	}
	s.write("printed.jsonl", s.run("tail --no-follow"))

	s.write("right.csv", fmt.Sprintf("dev_eui,dev_addr,nwk_s_key,app_s_key\n%s,%s,%x,%x\n", eui, victim.Addr, victim.NwkSKey[:], victim.AppSKey[:]))
	s.run("meters import right.csv", "already known 0", "Changed the AppSKey of 1 meter")
	s.run("meters import right.csv", "already known 1")
	if logs := s.logs(); !strings.Contains(logs, fmt.Sprintf(`"old_fingerprint":"%s","new_fingerprint":"%s"`, mistyped.AppSKey.Fingerprint(), victim.AppSKey.Fingerprint())) {
		t.Error("no node logged the change")
	}
	s.transmit(station, 4, victim)
	s.transmit(station, 5, victim)
	s.delivered(31)
	await.Until(s, "status to count the changes, and name no meter", func() bool {
		return !strings.Contains(status(), eui) && strings.Contains(s.run("status --json"), `"app_key_changes":2`)
	})
	for _, l := range s.keyedLines("tail --no-follow") {
		key := mistyped.AppSKey
		if l.FCnt == 5 {
			key = victim.AppSKey
		}
		if l.Correction || l.DevEUI == eui && l.Fingerprint != key.Fingerprint().String() {
			t.Errorf("the feed has %+v", l)
		}
	}

	wrongKey := mistyped.AppSKey.Fingerprint().String()
	if said := s.refused("meters correct "+eui, "--wrong-key"); !strings.Contains(said, wrongKey) || strings.Contains(said, `"correction"`) {
		t.Errorf("with no key named, it said: %s", said)
	}
	if said := s.run("meters correct --wrong-key 0a0b0c"); said != "" {
		t.Errorf("another key's readings got the corrections %s", said)
	}
	for _, command := range []string{"meters correct " + eui, "meters correct", "meters correct --since 1h", "meters correct --readings printed.jsonl"} {
		corrections := s.keyedLines(command + " --wrong-key " + wrongKey)
		if len(corrections) != 5 {
			t.Fatalf("%s gave %+v", command, corrections)
		}
		for _, c := range corrections {
			replaces := func(l line) bool {
				return l.Shard == c.Shard && l.Offset == c.Offset && l.DevEUI == eui && l.FCnt == c.FCnt
			}
			if !c.Correction || c.Payload != hex.EncodeToString(victim.payload(c.FCnt)) || c.Fingerprint != victim.AppSKey.Fingerprint().String() || !slices.ContainsFunc(delivered, replaces) {
				t.Errorf("%s gave %+v", command, c)
			}
		}
	}
	if said := s.run(fmt.Sprintf("meters correct %016x", fleet[0].eui)); said != "" {
		t.Errorf("a meter whose key was right got the corrections %s", said)
	}
	s.delivered(31)
}

func TestARelayedFrameIsNotPrintedAsTheRelaysReading(t *testing.T) {
	s := newSite(t)
	relay, station := s.register(1)[0], s.station(s.credential("station:"+gateway), client.StationOptions{})
	content := bytes.Repeat([]byte{0x10, 0x27}, 12)
	phy := must(frame.AppendPHYPayload(nil, &relay.Session, frame.Uplink{Header: frame.Header{Port: frame.RelayPort}, Payload: content}))
	s.check(station.Offer(&api.Report{Id: 1, Frame: phy, Crc: api.RadioCRC_RADIO_CRC_GOOD, FrequencyHz: 868_100_000, DataRate: 9}, time.Time{}))
	s.transmit(station, 1, relay)
	await.Until(s, "both frames", func() bool { return len(s.lines("tail --no-follow --relayed")) == 2 })
	if own := s.delivered(1)[0]; own.FCnt != 1 {
		t.Errorf("tail printed %+v", own)
	}
	for _, l := range s.keyedLines("tail --no-follow --relayed") {
		if l.FCnt == 0 && (l.Payload != "" || l.RelayedPayload != hex.EncodeToString(content)) {
			t.Errorf("tail --relayed printed %+v", l)
		}
	}
	s.run(fmt.Sprintf("explain %016x 0", relay.eui), "another device's uplink")
	s.run("consumers register relays")
	s.run(fmt.Sprintf("consumers replay relays %d:0-2 --settle", s.delivered(1)[0].Shard), `"relayed":true`)
}
