package commands_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func (s *site) logs() (all string) {
	for _, n := range s.Nodes() {
		all += string(must(os.ReadFile(n.Log)))
	}
	return all
}

func TestEveryReadIsLoggedWithWhoReadWhat(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(20), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.run("credential issue consumer billing")
	s.run("consumers register billing")
	s.transmit(station, 0, fleet...)
	all := s.delivered(20)
	const as = " --no-follow --credential consumer-billing.pem"
	s.run("tail" + as)
	s.run("tail --audit --station " + gateway + as)
	s.run("tail --subscription billing" + as)

	// read returns the offsets that the log says a call has read, once each of its streams has ended.
	read := func(call, detail string) (offsets map[string]bool) {
		var open, records int
		offsets = map[string]bool{}
		for text := range strings.Lines(s.logs()) {
			var entry struct {
				Msg, Call, By, Serial, From string
				Asked, Spans                []string
				Records                     int
			}
			if json.Unmarshal([]byte(text), &entry) != nil || entry.Call != call || entry.By != "consumer:billing" {
				continue
			}
			if entry.Serial == "" || !strings.HasPrefix(entry.From, "127.") || !strings.Contains(text, detail) {
				t.Fatalf("the log says %s", text)
			}
			if entry.Msg == "read began" && len(entry.Asked) > 0 {
				open++
				continue
			}
			open, records = open-1, records+entry.Records
			for _, span := range entry.Spans {
				var shard, from, to int
				must(fmt.Sscanf(span, "%d:%d-%d", &shard, &from, &to))
				for ; from < to; from++ {
					offsets[fmt.Sprint(shard, ":", from)] = true
				}
			}
		}
		if open != 0 || records != len(offsets) {
			return nil
		}
		return offsets
	}
	for call, detail := range map[string]string{"ReadReadings": "", "ReadVerdicts": gateway, "Subscribe": `"consumer":"billing"`} {
		await.Until(s, "the log to account for "+call, func() bool { return len(read(call, detail)) == len(all) })
		offsets := read(call, detail)
		for _, l := range all {
			if !offsets[fmt.Sprint(l.Shard, ":", l.Offset)] {
				t.Errorf("%s: the log lacks offset %d of shard %d", call, l.Offset, l.Shard)
			}
		}
	}
}
