package meterlist

import (
	"fmt"
	"strings"
	"testing"
)

func TestASecondHeaderThatDiffersRefusesTheFile(t *testing.T) {
	const second = "0004A30B001C0531,00123457," + keys + ",7\n"
	for later, refused := range map[string]bool{
		"DevEUI,DevAddr,NwkSKey,AppSKey,last_f_cnt_up,\n":  false,
		"dev_eui,dev_addr,app_s_key,nwk_s_key,last_fcnt\n": true,
		"dev_eui,dev_addr,nwk_s_key,app_s_key,next_fcnt\n": true,
		"join_eui,dev_addr,nwk_s_key,app_s_key,dev_eui\n":  true,
	} {
		meters, problems, _ := read(plain+later+second, Defaults{})
		if said := strings.Join(problems, ""); refused && (meters != nil || !strings.Contains(said, "line 3 is a second header")) || !refused && (len(meters) != 2 || said != "") {
			t.Errorf("%q: %v, %v", later, meters, problems)
		}
	}
	if _, err := ReadRules(strings.NewReader("type,profile,adr,confirmed\na,lean,yes,no\ntype,profile,confirmed,adr\n"), Defaults{}); err == nil || !strings.Contains(err.Error(), "second header") {
		t.Errorf("rules: %v", err)
	}
}

func TestCommonColumnsDoNotMakeAListKerlinks(t *testing.T) {
	const text = "dev_eui,dev_addr,nwk_s_key,app_s_key,f_cnt_up,mac_version,activation,profile\n0004A30B001C0530,00123456," + keys + ",700,1.0.3,OTAA,"
	if meters, problems, list := read(text+"full", Defaults{}); len(meters) != 1 || !strings.Contains(meters[0], " 700 ") || list.Kerlink {
		t.Error(meters, problems)
	}
	if meters, problems, _ := read(text+"ful", Defaults{}); meters != nil || len(problems) != 1 {
		t.Error(meters, problems)
	}
}

func TestWhatNoCellRuleOrFlagGivesIsKept(t *testing.T) {
	d := Defaults{FPort: 1, KeepFPort: true, KeepConfirmed: true, KeepADR: true}
	rules, err := ReadRules(strings.NewReader("type,profile,fport,confirmed,other_formats\nbare,full,,,\nported,full,2,,\nlogging,full,,,96@3+adr\n"), d)
	if err != nil {
		t.Fatal(err)
	}
	d.Rules = rules
	for cells, want := range map[string]string{
		"bare,,":        "true true true true",
		"ported,,":      "false true true true",
		"ported,no,":    "false false true true",
		"logging,,":     "true true true false, true false",
		"logging,,none": "true true true false",
	} {
		text := "type,confirmed,other_formats," + head + cells + "," + first
		_, got, list := read(text, d)
		for m := range list.Meters(strings.NewReader(text)) {
			got = append(got, fmt.Sprint(m.KeepFport, m.KeepConfirmed, m.KeepAdr, m.KeepOtherFormats))
			for _, f := range m.OtherFormats {
				got = append(got, fmt.Sprint(f.UsualConfirmed, f.UsualAdr))
			}
		}
		if strings.Join(got, ", ") != want {
			t.Errorf("%s: %v", cells, got)
		}
	}
}
