package jsonout

import (
	"encoding/json"
	"reflect"
	"testing"

	"fernmoor.example/reweave/api"
)

// Whatever a user's text is, it stays one string, and what follows it stays in its place.
func FuzzTextsAreReadBack(f *testing.F) {
	for _, text := range []string{"", "{", `"},\`, "Süd\x00\n\u2028", "\xff["} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		written := Text{}.Object("").Array("a").String("", text).Object("").Tags([]*api.Tag{{Name: text, Value: text}}).End().Int("", -1).EndArray().Raw("b", nil).End()
		read := string([]rune(text))
		var got any
		if err := json.Unmarshal(written, &got); err != nil || !reflect.DeepEqual(got, map[string]any{"a": []any{read, map[string]any{read: read}, -1.0}, "b": nil}) {
			t.Fatalf("%s gives %v: %v", written, got, err)
		}
	})
}
