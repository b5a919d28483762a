package api

import (
	"errors"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// The limits of a meter's tags. A tag's value is text as an external id is, and so is its name, which is shorter.
const (
	MaxTags         = 8
	MaxTagNameBytes = 32
)

// CheckTagName says why no tag can have a name.
func CheckTagName(name string) error {
	switch {
	case name == "":
		return errors.New("is empty")
	case len(name) > MaxTagNameBytes:
		return fmt.Errorf("is longer than %d bytes", MaxTagNameBytes)
	case strings.Contains(name, "="):
		return errors.New("has an equals sign")
	case strings.HasPrefix(FoldExternalID(name), "reweave"): // an uplink event has Reweave's own tags beside the meter's
		return errors.New(`begins with "reweave"`)
	}
	return CheckExternalID(name)
}

// TagMap returns the tags' values by their names, or nil if there are none.
func TagMap(tags []*Tag) map[string]string {
	if len(tags) == 0 {
		return nil
	}
	values := make(map[string]string, len(tags))
	for _, t := range tags {
		values[t.Name] = t.Value
	}
	return values
}

// TagsAsJSON returns an object, or nil if there are none.
func TagsAsJSON(tags []*Tag) []byte {
	if len(tags) == 0 {
		return nil
	}
	object := append(make([]byte, 0, 64), '{')
	for _, t := range tags { // whose texts are UTF-8, and so always quoted
		object, _ = jsontext.AppendQuote(object, t.Name)
		object, _ = jsontext.AppendQuote(append(object, ':'), t.Value)
		object = append(object, ',')
	}
	return append(object[:len(object)-1], '}')
}
