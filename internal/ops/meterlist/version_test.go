package meterlist

import (
	"slices"
	"strings"
	"testing"
)

func TestAFrameVersionComesFromTheRowOrItsRuleOrTheFlag(t *testing.T) {
	d := Defaults{FrameVersion: 1}
	var err error
	if d.Rules, err = ReadRules(strings.NewReader("type,profile,frame_version\nnew,full,2\nold,full,\n"), d); err != nil {
		t.Fatal(err)
	}
	text := "dev_eui,dev_addr,nwk_s_key,app_s_key,type,Frame Version\n"
	for i, rest := range []string{"old,2", "new,", "old,", ",", "new,1.0", "new,4", "new,0"} {
		text += "70B3D57ED0051A0" + string(rune('0'+i)) + ",26011A0" + string(rune('0'+i)) + "," + keys + "," + rest + "\n"
	}
	_, problems, list := read(text, d)
	var versions []uint32
	for m := range list.Meters(strings.NewReader(text)) {
		versions = append(versions, m.FrameVersion)
	}
	if !slices.Equal(versions, []uint32{2, 2, 1, 1, 1}) || len(problems) != 2 || problems[0] != "line 7: Frame Version is not 1, 2 or 3" {
		t.Errorf("the versions are %v, and the problems %q", versions, problems)
	}
}
