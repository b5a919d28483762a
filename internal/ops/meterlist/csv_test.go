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
