package meterlist

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"fernmoor.example/reweave/api"
)

const (
	nwk   = "2B7E151628AED2A6ABF7158809CF4F3C"
	app   = "3C4FCF098815F7ABA6D2AE2816157E2B"
	keys  = nwk + "," + app
	head  = "dev_eui,dev_addr,nwk_s_key,app_s_key,last_fcnt\n"
	first = "0004A30B001C0530,00123456," + keys + ",1234\n"
	plain = head + first
)

// read returns each meter and each problem as a line of text.
func read(text string, d Defaults) (meters, problems []string, list *List) {
	list, err := Check(strings.NewReader(text), d)
	if err != nil {
		return nil, []string{err.Error()}, &List{}
	}
	for m := range list.Meters(strings.NewReader(text)) {
		meters = append(meters, fmt.Sprintf("%016X %08X %X %X %d %d %d %v %v", m.DevEui, m.DevAddr, m.NwkSKey, m.AppSKey, m.NextFcnt, m.Profile, m.Fport, m.Confirmed, m.Adr))
	}
	for _, p := range list.Problems {
		problems = append(problems, p.Error())
	}
	return meters, problems, list
}

func TestEveryFormGivesTheSameMeter(t *testing.T) {
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(plain, ",", "\t"))
	for name, text := range map[string]string{
		"plain":            plain,
		"The Things Stack": "id;dev_eui;name;dev_addr;f_nwk_s_int_key;app_s_key;last_f_cnt_up\nm;0004A30B001C0530;\"a;\n b\";00123456;" + nwk + ";" + app + ";1234\nm2;0004A30B001C0531;not joined;;;;\n",
		"ChirpStack":       "devEui,devAddr,nwkSEncKey,fNwkSIntKey,appSKey,fCntUp\n\\x0004a30b001c0530,00123456," + strings.ToLower(nwk) + "," + keys + ",1235",
		"Excel":            "\ufeffsep=,\r\nMeters, March,,,\r\n,,,,\r\nDev EUI, DEV_ADDR ,NwkSKey,AppSKey,Last FCnt,\r\n\r\n=\"0004A30B001C0530\",'00123456," + keys + ",\"1,234\",\r\n,,,,,\r\n",
		"Unicode text":     utf16,
		"bytewise":         head + "00-04-A3-0B-00-1C-05-30,00 12 34 56,0x" + keys + ",1234.0\n",
		"concatenated":     plain + plain,
	} {
		meters, problems, list := read(text, Defaults{FPort: 1})
		if want := "0004A30B001C0530 00123456 " + nwk + " " + app + " 1235 0 1 false false"; !slices.Equal(meters, []string{want}) || problems != nil || list.Good != 1 {
			t.Errorf("%s: %v, %v", name, meters, problems)
		}
	}
}

func TestColumnsOutrankDefaults(t *testing.T) {
	meters, _, list := read("dev_eui,dev_addr,nwk_s_key,app_s_key,profile,fport,confirmed,adr\n"+
		"0004A30B001C0530,00123456,"+keys+",Strong,7,no,TRUE\n0004A30B001C0531,00123457,"+keys+",,,,\n",
		Defaults{Profile: api.Profile_PROFILE_LEAN, FPort: 2, Confirmed: true})
	if len(meters) != 2 || !strings.HasSuffix(meters[0], " 0 3 7 false true") || !strings.HasSuffix(meters[1], " 0 2 2 true false") || list.ByProfile != [len(list.ByProfile)]int{0, 0, 1, 1} || list.NoCounter != 2 {
		t.Errorf("%v, %+v", meters, list)
	}
}

func TestALastCounterOfZeroLeavesTheFirstReadingOpen(t *testing.T) {
	for last, want := range map[string]string{"0": " 0 ", "1": " 2 "} {
		if meters, _, _ := read(strings.Replace(plain, ",1234", ","+last, 1), Defaults{}); len(meters) != 1 || !strings.Contains(meters[0], app+want) {
			t.Errorf("after %s: %v", last, meters)
		}
	}
}

func TestProblemsNameTheLineAndTheCauseAndNoKey(t *testing.T) {
	for text, want := range map[string]string{
		head + "1.12233E+15,26011234," + keys + ",1":                                                              "line 2: dev_eui is not 16 hexadecimal digits; it seems that it was turned into a number",
		head + "0004A30B001C0530,123456," + keys + ",1":                                                           "line 2: dev_addr is not 8 hexadecimal digits; it seems that it was turned into a number",
		head + "0004A30B001C0530,\"2,60E+08\"," + keys + ",1":                                                     "turned into a number",
		head + "1122334455667780,26011234," + keys + ",1":                                                         "line 2: dev_eui is all decimal digits and ends in 0",
		head + "0004A30B001C0530,00123456," + nwk[1:] + "," + app + ",1":                                          "nwk_s_key is not 32 hexadecimal digits (it has 31",
		strings.Replace(plain, nwk, "12345678901234500000000000000000", 1):                                        "nwk_s_key was turned into a number",
		head + nwk + ",00123456," + keys + ",1":                                                                   "dev_eui is not 16",
		"title\n\n" + head + "\n0004A30B001C0530,00123456," + keys:                                                "line 5: the row has 4 cells",
		strings.Replace(plain, ",1234", ",1,234", 1):                                                              "the row has 6 cells",
		strings.Replace(plain, ",1234", ",2.000", 1):                                                              "thousands mark or three decimal places",
		strings.Replace(plain, ",1234", ",4294967295", 1):                                                         "from 0 to 4294967294",
		plain + strings.Replace(first, "1234\n", "99\n", 1):                                                       "line 2: the same meter is on line 3",
		head + "\"" + first + first:                                                                               "line 2: a quote is not closed",
		strings.Replace(plain, "last_fcnt", "FCnt", 1):                                                            "last counter used or the next",
		strings.Replace(plain, "last_fcnt", "DevEUI", 1):                                                          "mean the same",
		strings.Replace(plain, "app_s_key", "app_key", 1):                                                         "no column app_s_key",
		strings.NewReplacer("last_fcnt", "s_nwk_s_int_key,mac_version", ",1234", ","+app+",1.0.3").Replace(plain): "1.0 has only one",
		strings.Replace(plain, app, strings.Repeat("0", 32), 1):                                                   "app_s_key is all zeros or all Fs",
		strings.Replace(plain, nwk, strings.Repeat("ff", 16), 1):                                                  "nwk_s_key is all zeros or all Fs",
		strings.Replace(plain, "0004A30B001C0530", "0x0000000000000000", 1):                                       "dev_eui is all zeros or all Fs",
		strings.Replace(plain, "last_fcnt", "mac_version", 1):                                                     "mac_version is not a LoRaWAN version",
		strings.Replace(plain, "last_fcnt", "pending_dev_addr", 1):                                                "a pending session needs",
		strings.ReplaceAll(plain, "\n", "\r"):                                                                     "carriage return",
		first:                                                                                                     "no header found",
		"PK\x03\x04...":                                                                                           "save the sheet as CSV",
	} {
		meters, problems, _ := read(text, Defaults{})
		said := strings.Join(problems, "\n")
		if meters != nil || !strings.Contains(said, want) || strings.Contains(said, nwk[2:10]) || strings.Contains(said, app[2:10]) {
			t.Errorf("%q:\n got %v and %q, want %q", text, meters, said, want)
		}
	}
}

func TestADecimalEUIIsBelievedWithItsPrefix(t *testing.T) {
	meters, problems, _ := read(head+"0x1122334455667780,26011234,"+keys+",1\n1122334455667781,26011235,"+keys+",1\n", Defaults{})
	if len(meters) != 2 || problems != nil {
		t.Error(meters, problems)
	}
}

func TestAFileThatChangesIsNoticed(t *testing.T) {
	_, _, list := read(plain, Defaults{})
	if list.Err() != nil {
		t.Fatal(list.Err())
	}
	if n := len(slices.Collect(list.Meters(strings.NewReader(head)))); n != 0 || list.Err() == nil {
		t.Errorf("%d meters, and no error", n)
	}
}

func FuzzList(f *testing.F) {
	f.Add(plain)
	f.Add(`{"end_devices":[` + stackDevice + "," + stackUnjoined + "]}{" + activation + "}")
	f.Add(strings.Replace(stackDevice, `"session"`, `"pending_session"`, 1))
	f.Add(kerlinkHead + "0004A30B001C0530,1,,A,1.0.2,STATIC,,OTAA,,9,1234,,,,0123456," + keys)
	f.Add("x\n" + strings.ReplaceAll(plain+first+"\"a\"\"\",,\n", ",", ";"))
	f.Fuzz(func(t *testing.T, text string) {
		meters, problems, list := read(text, Defaults{})
		euis := map[string]bool{}
		for _, m := range meters {
			euis[m[:16]] = true
		}
		if len(meters) < list.Good || len(meters) > list.Good+list.Pending || len(euis) != list.Good || list.Err() != nil || len(problems) > MaxProblems {
			t.Errorf("%d meters, %d distinct, from %+v", len(meters), len(euis), list)
		}
	})
}
