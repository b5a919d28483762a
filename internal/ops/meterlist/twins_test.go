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

func TestAPendingSessionIsATwinToo(t *testing.T) {
	meters, problems, list := read("dev_eui,dev_addr,nwk_s_key,app_s_key,pending_dev_addr,pending_nwk_s_key,pending_app_s_key\n"+
		"0004A30B001C0531,00123451,"+keys+",00123452,"+keys+"\n"+
		"0004A30B001C0532,00123452,"+keys+",,,\n"+ // the first one's pending session
		"0004A30B001C0533,00123453,"+keys+",00123459,"+keys+"\n"+
		"0004A30B001C0534,00123454,"+keys+",00123459,"+keys+"\n"+ // both pending
		"0004A30B001C0535,00123455,"+keys+",00123456,"+keys+"\n"+
		"0004A30B001C0535,00123455,"+keys+",00123456,"+keys+"\n", Defaults{})
	if len(meters) != 2 || list.Good != 1 || list.Pending != 1 || list.Repeats != 1 || len(problems) != 4 {
		t.Errorf("got %v, and %v", meters, problems)
	}
}
