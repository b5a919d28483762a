package meterlist

import (
	"strings"
	"testing"
)

func TestMetersWithOneAddressAndNetworkKeyAreBothErrors(t *testing.T) {
	meters, problems, list := read(plain+first+
		"0004A30B001C0531,00123456,"+app+","+app+",0\n"+ // another key
		"0004A30B001C0532,00123457,"+keys+",0\n"+ // another address
		"0004A30B001C0533,00123456,"+nwk+","+nwk+",0\n", Defaults{})
	if len(meters) != 2 || list.Good != 2 || len(problems) != 2 ||
		!strings.HasPrefix(problems[0], "line 2: another meter, on line 6") || !strings.HasPrefix(problems[1], "line 6: another meter, on line 2") {
		t.Errorf("got %v, and %v", meters, problems)
	}
}
