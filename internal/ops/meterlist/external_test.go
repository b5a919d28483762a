package meterlist

import (
	"fmt"
	"strings"
	"testing"
)

func TestExternalIDs(t *testing.T) {
	const (
		header = "dev_eui,dev_addr,nwk_s_key,app_s_key,"
		a, b   = "0004A30B001C0530,2601A456," + keys + ",", "0004A30B001C0531,2601A457," + keys + ","
		device = `{"dev_eui":"0004A30B001C0530","dev_addr":"2601A456","nwk_s_key":"` + nwk + `","app_s_key":"` + app + `",`
	)
	for _, c := range []struct {
		text string
		d    Defaults
		want string
	}{
		{header + "External ID\n" + a + " 00123 \n" + b + "\n", Defaults{}, `["00123" kept]`},
		{header + "external_id\n" + a + `="00123"` + "\n" + b + "None\n", Defaults{}, `["00123" ""]`},
		{header + "external_id\n" + a + "x\n" + a + "x\n", Defaults{}, `["x"]`},
		{header + "external_id\n" + a + "x\n" + a + "y\n", Defaults{}, "with other values"},
		{header + "external_id\n" + a + "sn1\n" + b + "SN1\n", Defaults{}, "line 2: another meter, on line 3, has the same external id"},
		{header + "external_id\n" + a + "#N/A\n", Defaults{}, "line 2: external_id is a spreadsheet's error"},
		{header + "external_id\n" + a + "1.23457E+11\n", Defaults{}, "line 2: external_id was turned into a number"},
		{header + "external_id\n" + a + "1234567.0\n", Defaults{}, "write ' before it"},
		{header + "external_id\n" + a + "'1234567.0\n" + b + "W\u00a07\n", Defaults{}, `["1234567.0" "W 7"]`},
		{header + "external_id\n" + a + "\u200bZ1\n" + b + "\u202aZ2\u202c\n", Defaults{}, `["Z1" "Z2"]`},
		{header + "external_id\n" + a + "Z\xe4hler\n", Defaults{}, "CSV UTF-8"},
		{header + "serial_number\n" + a + "7\n", Defaults{}, "[kept]"},
		{header + "Serial No.\n" + a + "7\n" + header + "serial_no\n" + b + "8\n", Defaults{IDColumn: "serial no"}, `["7" "8"]`},
		{header + "serial\n" + a + "7\n", Defaults{IDColumn: "seral"}, `no column "seral"`},
		{header + "serial\n" + a + "7\n", Defaults{IDColumn: "app_s_key"}, "a key must not be an id"},
		{device + `"attributes":{"external-id":"7"}}`, Defaults{}, `["7"]`},
		{device + `"external_id":"no","ids":{"device_id":"w-7"}}`, Defaults{IDColumn: "device_id"}, `["w-7"]`},
		{device + `"serial":"7"}`, Defaults{IDColumn: "seral"}, `no device has a value for "seral"`},
		{"dev_eui;external_id\n0004A30B001C0530;7\ndev_eui;external_id\n0004A30B001C0531;8\n", Defaults{SettingsOnly: true}, `["7" "8"]`},
	} {
		var ids []string
		list, err := Check(strings.NewReader(c.text), c.d)
		got := fmt.Sprint(err)
		if err == nil {
			for m := range list.Meters(strings.NewReader(c.text)) {
				ids = append(ids, map[bool]string{true: "kept", false: fmt.Sprintf("%q", m.GetExternalId())}[m.ExternalId == nil])
			}
			got = fmt.Sprint(ids, list.Problems, list.Err())
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s\ngives %s, want %s", c.text, got, c.want)
		}
	}
}
