package meterlist

import (
	"fmt"
	"strings"
	"testing"

	"fernmoor.example/reweave/api"
)

func TestTags(t *testing.T) {
	const (
		header = "dev_eui,dev_addr,nwk_s_key,app_s_key,"
		a, b   = "0004A30B001C0530,2601A456," + keys + ",", "0004A30B001C0531,2601A457," + keys + ","
		device = `{"dev_eui":"0004A30B001C0530","dev_addr":"2601A456","nwk_s_key":"` + nwk + `","app_s_key":"` + app + `",`
	)
	from := func(names ...string) Defaults { return Defaults{TagColumns: names} }
	for _, c := range []struct {
		text string
		d    Defaults
		want string
	}{
		{header + "District,Wave\n" + a + " North ,3\n" + b + ",none\n", from("district", "wave"), `[{"district":"North","wave":"3"} {"wave":""}]`},
		{header + "district\n" + a + "North\n", Defaults{}, "[] [] <nil>"},
		{header + "wave\n" + a + "1\n" + b + "\n", Defaults{TagColumns: []string{"wave"}, Tags: []*api.Tag{{Name: "wave", Value: "2"}}}, `[{"wave":"1"} {"wave":"2"}]`},
		{header + "wave\n" + a + "'=1+1\n" + header + "WAVE\n" + b + "Süd\n", from("wave"), `[{"wave":"=1+1"} {"wave":"Süd"}]`},
		{header + "wave\n" + a + "1\n" + a + "2\n", from("wave"), "with other values"},
		{header + "wave\n" + a + "S\xfcd\n", from("wave"), "line 2: wave is not UTF-8"},
		{header + "wave\n" + a + strings.Repeat("x", 65) + "\n", from("wave"), "line 2: wave is longer than 64 bytes"},
		{header + "wave\n" + a + "1\n", from("wav"), `no column "wav"`},
		{header + "wave\n" + a + "1\n", from("wave", "Wave"), "twice"},
		{header + "wave\n" + a + "1\n", from("nwk_s_key"), "a key must not be a tag"},
		{header + "wave\n" + a + "1\n", from(strings.Split("abcdefghi", "")...), "at most 8 tags"},
		{device + `"tags":{"district":"North"},"wave":3,"type":"w2"}`, from("district", "wave", "type"), `[{"district":"North","wave":"3","type":"w2"}]`},
		{device + `"wave":"3"}`, from("wav"), `no device has a value for "wav"`},
	} {
		var tags []string
		list, err := Check(strings.NewReader(c.text), c.d)
		got := fmt.Sprint(err)
		if err == nil {
			for m := range list.Meters(strings.NewReader(c.text)) {
				tags = append(tags, string(api.TagsAsJSON(m.Tags)))
			}
			got = fmt.Sprint(tags, list.Problems, list.Err())
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s\ngives %s, want %s", c.text, got, c.want)
		}
	}
}
