package meterlist

import (
	"fmt"
	"strings"
	"testing"
)

// titles are what people put above a header. Some have a column's name, a line break or a stray quote.
var titles = []string{
	"", "Gateway addresses,\r\n", "LoRaWAN gateway IP plan\r\n", "Gateway export from the inventory,\r\n", "DevEUI, keys and counters\r\n",
	"\"Export of\ndev_eui, gateway, address\",,\r\n", "\"Spring list\r\n", "Pipes of 5\"\r\n\r\n", "# gateway, address\r\n",
}

func TestATitleOrAWrappedHeadingChangesNoListOfMeters(t *testing.T) {
	const session = "dev_eui,dev_addr,nwk_s_key,app_s_key"
	cells := "0004A30B001C0530,00123456," + nwk + "," + app
	for header, row := range map[string]string{
		session + `,last_fcnt,"Installed^on"`:   cells + ",7,2026-03-01",
		session + `,"Installed^on","last^fcnt"`: cells + ",2026-03-01,7",
		`site,"Installed^on^day",` + session:    "North,2026-03-01," + cells,
		`"LoRaWAN^version",` + session:          "1.1," + cells,
	} {
		outcome := func(title, gap string) string {
			text := title + strings.ReplaceAll(header, "^", gap) + "\r\n" + row + "\r\n"
			list, err := Check(strings.NewReader(text+"x,y\r\n"), Defaults{})
			if err != nil {
				return err.Error()
			} else if len(list.Problems) != 1 || list.Problems[0].row != strings.Count(text, "\n")+1 {
				return fmt.Sprint("the last line alone is bad, and not ", list.Problems)
			}
			return fmt.Sprint(list.Good, list.NoCounter, list.Unsupported)
		}
		want := outcome("", " ")
		for _, title := range titles {
			for _, gap := range []string{" ", "\n", "\r\n"} {
				if got := outcome(title, gap); got != want || strings.Contains(got, "line") {
					t.Errorf("%q over %s with %q: got %s, want %s", title, header, gap, got, want)
				}
			}
		}
	}
}

func TestATitleOrAWrappedHeadingChangesNoListOfGateways(t *testing.T) {
	for _, list := range []string{
		"gateway_eui,address\n00800000a0001234,10.8.0.7\n",
		"#,gateway_eui,address\n1,00800000a0001234,10.8.0.7\n",
		"gateway   address\n00800000a0001234   10.8.0.7\n",
		"\"Site\nname\";\"Gateway\nEUI\";\"IP\naddress\"\n# the masts\nNorth;00800000a0001234;10.8.0.7\n",
	} {
		for _, title := range titles {
			if got, err := readGateways(strings.NewReader(title+list), NeedsAddresses); err != nil || fmt.Sprint(got) != "map[00800000a0001234:[10.8.0.7/32]]" {
				t.Errorf("%q gives %v, %v", title+list, got, err)
			}
		}
	}
	if got, err := readGateways(strings.NewReader("Gateway addresses\nName,Gateway\nNorth,00800000a0001234\n"), MayLackAddresses); err != nil || len(got) != 1 {
		t.Errorf("a list with no addresses gives %v, %v", got, err)
	}
	if _, err := readGateways(strings.NewReader("eui,ip\n7.276E+15,10.8.0.8\neui,ip\n00800000a0001234,10.8.0.7\n"), NeedsAddresses); err == nil {
		t.Error("a bad row between two headers passed for a title")
	}
}
