package commands_test

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"

	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/lab/await"
)

func TestAMeterOfVersion2IsNamedUntilItsExportIsImportedWithTheRightAppSKey(t *testing.T) {
	s, m := newSite(t), newMeter(0, 0) // whose address a spreadsheet could have made
	station, eui := s.station(s.credential("station:"+gateway), client.StationOptions{}), fmt.Sprintf("%016x", m.eui)
	m.Version = 2
	mistyped := m
	mistyped.AppSKey[15] ^= 1
	s.run("meters add --profile strong --fport 2 --confirmed --frame-version 2 " + mistyped.arguments())
	for fcnt := range uint32(3) {
		s.transmit(station, fcnt, m)
	}
	named := func() bool {
		said, _ := s.command("status").Output()
		return strings.Contains(string(said), eui+": 3 frames")
	}
	await.Until(s, "status to name the meter", named)

	export := strings.Fields(s.run("meters export"))
	if !strings.HasSuffix(export[0], ",frame_version,external_id,tags") || !strings.HasSuffix(export[1], ",2,,") {
		t.Errorf("the export is %q", export)
	}
	s.write("right.csv", fmt.Sprintf("%s,nwk_s_key,app_s_key\n%s,%x,%x\n", export[0], export[1], m.NwkSKey[:], m.AppSKey[:]))
	s.run("meters import right.csv", "Changed the AppSKey of 1 meter")
	for _, l := range s.delivered(3) {
		if l.Payload != hex.EncodeToString(m.payload(l.FCnt)) {
			t.Errorf("tail printed %+v", l)
		}
	}
	await.Until(s, "status to name no meter", func() bool { return !named() })
}
