package commands_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/base/release"
	"fernmoor.example/reweave/internal/cluster/levels"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestWithJSONACommandPrintsNothingElse(t *testing.T) {
	s := newSite(t)
	fleet := s.register(3)
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, append(fleet, newMeter(9, 0))...)
	s.delivered(3)
	s.run("credential revoke consumer thief")
	s.write("list.csv", fmt.Sprintf("dev_eui,dev_addr,nwk_s_key,app_s_key,type\n70b3d57ed00000aa,2600aaaa,%x,%x,=gas\n70b3,,,,\n", fleet[0].NwkSKey[:], fleet[0].AppSKey[:]))
	keys := fmt.Sprintf(" REWEAVE_NWK_S_KEY=%x REWEAVE_APP_S_KEY=%x", fleet[1].NwkSKey[:], fleet[1].AppSKey[:])
	await.Until(t, "the kept frame", func() bool { return s.run("meters expiring --within 80h --json") != "" })
	for _, c := range []struct{ command, want string }{
		{"version", fmt.Sprintf(`"level":%d`, levels.Newest)},
		{"meters import list.csv", `"problems":["line 3: dev_eui`}, // which fails
		{"meters import list.csv --skip-bad-rows --dry-run", `"added":0`},
		{"meters import list.csv --skip-bad-rows", `"added":1`},
		{"meters add 70b3d57ed00000bb 2600bbbb" + keys, `"added":1`},
		{"meters rekey 70b3d57ed00000bb 2600bbbc" + keys, `"rekeyed":1`},
		{"meters set 70b3d57ed00000bb --external-id W-1", `{"configured":1,"unknown":[]}`},
		{"meters show W-1", `"state":"superseded"`},
		{"meters export", `"superseded":false,"type":"=gas","profile":"plain","fport":1,`},
		{"meters expiring --within 80h", `"dev_addr":"26002328","frames":1,`},
		{"meters remove W-1", `{"dev_euis":["70b3d57ed00000bb"],"removed":1}`},
		{"meters erase W-1", `{"dev_euis":["70b3d57ed00000bb"],"removed":0,"silent_nodes":[]}`},
		{"consumers register billing", `"unconfirmed":3`},
		{"consumers list", `{"name":"billing","unconfirmed":3,"in_doubt":0,"spans_in_doubt":[]`},
		{"consumers settle billing --all", `{"settled":0}`},
		{"credential list", `{"identity":"station:` + gateway + `","serial":"`},
		{"credential list", `"revocations":[{"identity":"consumer:thief"`},
		{"tail --no-follow", `"fcnt":0`},
	} {
		out, _ := s.command(c.command + " --json").Output()
		for text := range strings.Lines(string(out)) {
			if err := json.Unmarshal([]byte(text), new(map[string]any)); err != nil {
				t.Errorf("%s printed %q", c.command, text)
			}
		}
		if !strings.Contains(string(out), c.want) {
			t.Errorf("%s printed %s, want %s", c.command, out, c.want)
		}
	}
	s.run("meters export", "'=gas")
	s.run("credential revoke station " + gateway)
	if list := s.run("credential list --csv", "admin:admin"); strings.Count(list, ",revoked,") != 1 || strings.Count(list, gateway) != 1 {
		t.Errorf("the list is\n%s", list)
	}
}

func TestTailFiltersByMeterAndTime(t *testing.T) {
	s := newSite(t)
	fleet, station := s.register(3), s.station(s.credential("station:"+gateway), client.StationOptions{})
	s.run("meters set 70b3d57ed0000001 --external-id W,1")
	for fcnt, ago := range []time.Duration{5 * time.Hour, 3 * time.Hour, 0} {
		for _, m := range fleet {
			s.check(station.Offer(m.report(uint32(fcnt)), time.Now().Add(-ago)))
		}
		s.check(station.Flush(s.oneStep()))
	}
	s.delivered(9)
	for flags, want := range map[string]string{
		"--no-follow --meter W,1":                                     "[1/0 1/1 1/2]",
		"--no-follow --meter W,1 --meter 70b3d57ed0000000 --since 4h": "[0/1 0/2 1/1 1/2]",
		"--since 4h --until 2h":                                       "[0/1 1/1 2/1]",
		"--audit --meter 70b3d57ed0000002 --until 2h":                 "[2/0 2/1]",
	} {
		var got []string
		for _, l := range s.lines("tail " + flags) {
			got = append(got, fmt.Sprint(l.DevEUI[15:], "/", l.FCnt))
		}
		if slices.Sort(got); fmt.Sprint(got) != want {
			t.Errorf("%s gives %v, want %s", flags, got, want)
		}
	}
	s.refused("tail --subscription billing --meter W,1", "--subscription and --meter")
	s.refused("tail --cursors all.json --until 4h", "--cursors and --until")
	s.refused("tail --cursors all.json --since 4h", "--cursors and --since")
	const one, all = "tail --no-follow --cursors one.json", "tail --no-follow --cursors all.json"
	if got := []int{len(s.lines(one + " --meter W,1")), len(s.lines(one + " --meter 70b3d57ed0000001")), len(s.lines(all))}; !slices.Equal(got, []int{3, 0, 9}) {
		t.Errorf("the runs with cursors printed %v readings", got)
	}
	s.run(one + " --meter W,1 --replay")
	s.refused(one, "keeps the place for the meters [70b3d57ed0000001]")
	s.refused(all+" --meter W,1", "keeps the place for all meters")
	s.refused("tail --since 1h --until 2h", "--until is before --since")
}

func TestTheProgramAndItsNodesNameTheirRelease(t *testing.T) {
	s := newSite(t)
	s.run("version", "reweave "+release.Number)
	s.run("--version", release.Number)
	s.run("status --json", `"`+release.Number)
}
