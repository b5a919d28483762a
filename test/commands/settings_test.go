package commands_test

import (
	"fmt"
	"testing"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/frame"
)

// writeKeys writes a list of sessions, with some more cells in each row.
func (s *site) writeKeys(name, columns, cells string, meters ...meter) {
	rows := []byte("dev_eui,dev_addr,nwk_s_key,app_s_key" + columns + "\n")
	for _, m := range meters {
		rows = fmt.Appendf(rows, "0x%016x,0x%s,%x,%x%s\n", m.eui, m.Addr, m.NwkSKey[:], m.AppSKey[:], cells)
	}
	s.write(name, string(rows))
}

func TestEverySettingThatIsGivenTakesEffectOrIsRefused(t *testing.T) {
	s := newSite(t)
	fleet := s.register(6)
	eui := func(i int) string { return frame.EUI64(fleet[i].eui).String() }
	s.write("rules.csv", "type,profile,fport\nacme/w2,strong,7\n")
	s.refused("meters set --rules rules.csv "+eui(0), "no rule for the type of 1 of 1 meter")
	for i := range fleet {
		fleet[i].Usual.Port = 7
		s.run("meters set --type acme/w2 " + eui(i))
	}
	s.run("meters remove " + eui(5))

	s.run("meters set --rules rules.csv " + eui(0))
	s.writeKeys("set.csv", "", "", fleet[1])
	s.run("meters set --rules rules.csv --list set.csv")
	s.writeKeys("ruled.csv", "", "", fleet[2], fleet[5], newMeter(9, 0))
	s.run("meters import ruled.csv --rules rules.csv", "1 with no rule")
	s.writeKeys("flag.csv", "", "", fleet[3])
	s.run("meters import flag.csv --fport 7")
	s.writeKeys("column.csv", ",fport", ",7", fleet[4])
	s.run("meters import column.csv")

	for i := range fleet {
		s.run("meters show --json "+eui(i), `"profile":"strong"`, `"fport":7,"confirmed":true`)
	}
	s.transmit(s.station(s.credential("station:"+gateway), client.StationOptions{}), 0, fleet...)
	s.delivered(len(fleet))
}

func TestALongListGetsTheRulesOfItsRegisteredTypes(t *testing.T) {
	s := newSite(t)
	var fleet []meter
	for number := range 10_500 {
		fleet = append(fleet, newMeter(number, 0))
	}
	s.writeKeys("all.csv", "", "", fleet...)
	s.run("meters import all.csv --type gas")
	s.run(fmt.Sprintf("meters remove %016x", fleet[3].eui))
	s.write("rules.csv", "type,profile\ngas,lean\n")
	s.run("meters import all.csv --rules rules.csv", "10500 lean")
	if got := must(s.admin.GetMeter(s.oneStep(), fleet[3].eui)).Sessions[0]; got.Profile != api.Profile_PROFILE_LEAN || got.Type != "gas" {
		t.Errorf("the meter that was removed has %v", got)
	}
}
