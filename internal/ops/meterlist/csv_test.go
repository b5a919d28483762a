package meterlist

import (
	"strings"
	"testing"
)

func TestAStrayQuoteHidesNoRules(t *testing.T) {
	for note, refused := range map[string]bool{
		`"Aqua" water meter`: true, `"Aqua`: true, `5" pipe`: false, `"""Aqua"" water meter"`: false, "\"The \"\"Aqua\"\",\r\nof 2019\"": false,
	} {
		for _, later := range []string{"", `"a note"`} {
			rules, err := ReadRules(strings.NewReader("type,profile,note\r\nw2,full,"+note+"\r\ng4,strong,"+later+"\r\nh1,lean,\r\n"), Defaults{FPort: 1})
			if refused && (err == nil || !strings.Contains(err.Error(), "line 2: a quote is not closed")) || !refused && len(rules) != 3 {
				t.Errorf("%s before %s gives %d rules: %v", note, later, len(rules), err)
			}
		}
	}
}

func TestARowAboveTheHeaderIsNoTitle(t *testing.T) {
	const row = "0004A30B001C0530,0x00123456," + nwk + "," + app + "\n"
	_, ofMeters := Check(strings.NewReader("Meters\n"+row+"dev_eui,dev_addr,nwk_s_key,app_s_key\n"+strings.ReplaceAll(row, "4", "5")), Defaults{})
	_, ofRules := ReadRules(strings.NewReader("Rules\ng4,strong\ntype,profile\nw2,full\n"), Defaults{FPort: 1})
	for _, err := range []error{ofMeters, ofRules} {
		if err == nil || !strings.Contains(err.Error(), "line 2 is a row") {
			t.Errorf("it gives %v", err)
		}
	}
}

func TestATitleMayNameAnEUI(t *testing.T) {
	const header, eui = "serial,dev_eui,dev_addr,nwk_s_key,app_s_key,interval\n", "0004A30B001C0530"
	for above, isRow := range map[string]bool{
		"JoinEUI," + eui + ",,,,": false, "Order,2026110400004711": false, "From," + eui + ",to," + eui: false,
		"7," + eui + ",26011B01,,,": true, "7," + eui + ",2.60E+05," + nwk + "," + app + ",": true, "7," + eui + ",,,,15m": true,
	} {
		_, err := Check(strings.NewReader(above+"\n"+header+"8,0004A30B001C0531,0x00123456,"+nwk+","+app+",\n"), Defaults{})
		if (err != nil) != isRow || isRow && !strings.Contains(err.Error(), "line 1 is a row") {
			t.Errorf("%s gives %v", above, err)
		}
	}
}
