package meterlist

import (
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"unicode/utf8"

	"fernmoor.example/reweave/api"
)

// ParseTag reads a flag of the form NAME=VALUE. The value "none" takes the tag away.
func ParseTag(text string) (*api.Tag, error) {
	name, cell, _ := strings.Cut(text, "=")
	name = api.TidyExternalID(name)
	if err := api.CheckTagName(name); err != nil {
		return nil, fmt.Errorf("a tag's name %w", err)
	}
	value, given, err := parseTagValue(cell)
	if err != nil {
		return nil, fmt.Errorf("the tag %q %w", name, err)
	} else if !given {
		return nil, errors.New("write a tag as NAME=VALUE, or as NAME=none to take it away")
	}
	return &api.Tag{Name: name, Value: value}, nil
}

func parseTagValue(cell string) (value string, given bool, _ error) {
	if !utf8.ValidString(cell) {
		return "", false, errors.New("is not UTF-8: save the file as CSV UTF-8")
	}
	value = api.TidyExternalID(unguarded(cell))
	if strings.EqualFold(value, "none") {
		return "", true, nil
	}
	return value, value != "", api.CheckExternalID(value)
}

// checkTags refuses names that no tag can have, and a column whose cells would be served to viewers although they are keys.
func (d *Defaults) checkTags() error {
	names := map[string]bool{}
	for _, name := range d.TagColumns {
		if err := api.CheckTagName(name); err != nil {
			return fmt.Errorf("--tag-column: the name %q %w", name, err)
		} else if strings.HasSuffix(bare(name), "key") {
			return fmt.Errorf("--tag-column names %q, and a key must not be a tag", name)
		} else if slices.ContainsFunc(d.TagColumns[:len(names)], func(other string) bool { return bare(other) == bare(name) }) {
			return fmt.Errorf("--tag-column names %q twice", name)
		}
		names[name] = true
	}
	for _, t := range d.Tags {
		names[t.Name] = true
	}
	if len(names) > api.MaxTags {
		return fmt.Errorf("a meter can have at most %d tags", api.MaxTags)
	}
	return nil
}

// readTagsFrom takes tags from the columns with some names.
func (h *header) readTagsFrom(names []string) error {
	for i, name := range names {
		at := slices.IndexFunc(h.names, func(other string) bool { return bare(other) == bare(name) })
		if at < 0 {
			return fmt.Errorf("the header has no column %q, which --tag-column names", name)
		}
		h.at[firstTag+column(i)], h.needed = at, max(h.needed, at+1)
	}
	h.tagColumns = names
	return nil
}

// parseTags gives a device those of its row, and then the others that every meter gets.
func (h *header) parseTags(row []string, d *Defaults, dev *device) error {
	dev.tags = dev.tags[:0]
	for i, name := range d.TagColumns {
		value, given, err := parseTagValue(h.cell(row, firstTag+column(i)))
		if err != nil {
			return fmt.Errorf("%s %w", name, err)
		}
		if dev.tagCells[i].Name, dev.tagCells[i].Value = "", value; given {
			dev.tagCells[i].Name, dev.tags = name, append(dev.tags, &dev.tagCells[i])
		}
	}
	for _, common := range d.Tags {
		if !slices.ContainsFunc(dev.tags, func(t *api.Tag) bool { return t.Name == common.Name }) {
			dev.tags = append(dev.tags, common)
		}
	}
	return nil
}

// filledTags has a bit for each tag column in which a row has a value.
func (dev *device) filledTags() (filled uint) {
	for i := range dev.tagCells {
		if dev.tagCells[i].Name != "" {
			filled |= 1 << i
		}
	}
	return filled
}

// checkFilled refuses a tag column that no row fills. In JSON, nothing else would show a mistyped name.
func (l *List) checkFilled(filled uint) error {
	for i, name := range l.defaults.TagColumns {
		if filled>>i&1 == 0 && l.Bad == 0 {
			return fmt.Errorf("no %s has a value for %q, which --tag-column names", l.unit, name)
		}
	}
	return nil
}

func hashOfTags(tags []*api.Tag) (sum uint64) {
	for _, t := range tags {
		sum += maphash.Comparable(seed, [2]string{t.Name, t.Value})
	}
	return sum
}
