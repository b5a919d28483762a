package meterlist

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestAListOfGatewaysAsUsersSaveIt(t *testing.T) {
	t.Parallel()
	want := Gateways{
		0x00800000a0001234: {netip.MustParsePrefix("10.8.0.7/32")},
		0x7276ff002e060001: {netip.MustParsePrefix("10.9.0.0/24"), netip.MustParsePrefix("2001:db8::1/128")},
	}
	const clean = "gateway_eui,address\n00800000a0001234,10.8.0.7\n7276ff002e060001,10.9.0.0/24 2001:db8::1\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, ",", "\t"))
	for name, text := range map[string]string{
		"clean": clean, "UTF-16": utf16, "Macintosh": strings.ReplaceAll(clean, "\n", "\r"),
		"no header":     "# gateway, address\n00800000A0001234   10.8.0.7 # the mast\n\neui-7276ff002e060001,\"10.9.0.0/24, 2001:db8::1\"",
		"a row each":    "EUI|IP\n00800000a0001234|::ffff:10.8.0.7\n7276ff002e060001|10.9.0.0/24\nEUI|IP\n7276ff002e060001|2001:db8::1\n00800000a0001234|10.8.0.7\n",
		"a second link": "gateway_eui,address,IP 2\n00800000a0001234,10.8.0.7,\n7276ff002e060001,10.9.0.0/24,2001:db8::1\n",
		"run on":        "gateway,addresses\n00800000a0001234,10.8.0.7\n7276ff002e060001,10.9.0.0/24,2001:db8::1\n",
		"aligned":       "gateway            address\n00800000a0001234   10.8.0.7\n7276ff002e060001   10.9.0.0/24 2001:db8::1\n",
		"an id as well": "gateway_id,IP 1,IP 2,gateway_eui\nnorth,10.8.0.7,,00 80 00 00 A0 00 12 34\nsouth,10.9.0.0/24,2001:DB8::1,0x7276FF002E060001\n",
		"a spreadsheet": "\ufeffsep=;\r\nGateway list;;;\r\nGateway;;;\r\n;;;\r\nName;Address;Gateway EUI;IP address\r\nNorth;\"1 Mill Lane; Fernmoor\";=\"00800000A0001234\"; 10.8.0.7\u00a0\r\n;;;\r\n" +
			"5\" mast;;72-76-FF-00-2E-06-00-01;\"10.9.0.0/24\n2001:db8::1\"\r\n;;;\r\n",
	} {
		if got, err := readGateways(strings.NewReader(text), NeedsAddresses); err != nil || !maps.EqualFunc(got, want, slices.Equal) {
			t.Errorf("%s: got %v, %v", name, got, err)
		}
	}
	for _, text := range []string{"00800000a0001234\n7276ff002e060001\n", "Sites\nName,Gateway ID\nNorth,00800000a0001234\nSouth,7276ff002e060001\n"} {
		if got, err := readGateways(strings.NewReader(text), MayLackAddresses); err != nil || len(got) != 2 {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
}

func TestABadListOfGatewaysSaysWhy(t *testing.T) {
	t.Parallel()
	const header, good = "eui,ip,note\n", "00800000a0001234,10.8.0.7\n"
	for text, want := range map[string]string{
		"": "no gateway", header: "no gateway", "PK\x03\x04": "workbook",
		"0080000a0001234 10.8.0.7\n" + good:                      "line 1: the gateway's EUI is not 16",
		"Site;Standort\n" + good:                                 "name the columns",
		header + good + "7.27600E+15,10.8.0.8\n":                 "line 3: the gateway's EUI is not 16 hexadecimal digits; it seems",
		header + ",10.8.0.8\n":                                   "is empty",
		header + "0000000000000000,10.8.0.8\n":                   "all zeros",
		header + "00800000a0001234,\n":                           "no address",
		header + "00800000a0001234,10.8.0.7:1700\n":              "has a port",
		header + "00800000a0001234,10.8.0.7/24\n":                "write 10.8.0.7 or 10.8.0.0/24",
		header + "00800000a0001234,192168100200\n":               "spreadsheet",
		header + "00800000a0001234,mast.example\n":               "not an IP address",
		header + "00800000a0001235,10.8.0.8,\"unclosed\n" + good: "quote",
	} {
		if got, err := readGateways(strings.NewReader(text), NeedsAddresses); got != nil || err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
}

func FuzzReadGateways(f *testing.F) {
	f.Add("title\neui;ip\n00800000a0001234;\"10.8.0.0/24 ::1\"\n")
	f.Add("00800000a0001234 10.8.0.7\n")
	f.Fuzz(func(t *testing.T, text string) {
		list, err := readGateways(strings.NewReader(text), NeedsAddresses)
		for eui, from := range list {
			if err != nil || len(from) == 0 || slices.ContainsFunc(from, func(p netip.Prefix) bool { return !p.IsValid() }) {
				t.Fatalf("%v may send from %v: %v", eui, from, err)
			}
		}
	})
}
