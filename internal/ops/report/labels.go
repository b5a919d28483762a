package report

import (
	"context"
	"maps"
	"slices"
	"strings"

	"fernmoor.example/reweave/api"
)

// Labeller looks up meters' external ids and tags. A client.Client is one.
type Labeller interface {
	Labels(ctx context.Context, euis ...uint64) ([]*api.Labels, error)
}

// Labels are what the operator calls a meter.
type Labels struct {
	ExternalID string            `json:"external_id,omitempty"`
	Tags       map[string]string `json:"tags,omitempty"`
}

// NewLabels takes them as the API gives them.
func NewLabels(externalID string, tags []*api.Tag) Labels {
	return Labels{externalID, api.TagMap(tags)}
}

func labelsOfPage(ctx context.Context, from Labeller, page *api.MeterPage) ([]*api.Labels, error) {
	euis := make([]uint64, len(page.Sessions))
	for i, listed := range page.Sessions {
		euis[i] = listed.Trouble.GetDevEui()
	}
	return from.Labels(ctx, euis...)
}

func (l Labels) inOrder() (tags []*api.Tag) {
	for _, name := range slices.Sorted(maps.Keys(l.Tags)) {
		tags = append(tags, &api.Tag{Name: name, Value: l.Tags[name]})
	}
	return tags
}

// TagsText is for a terminal.
func (l Labels) TagsText() string {
	var pairs []string
	for _, t := range l.inOrder() {
		pairs = append(pairs, t.Name+"="+t.Value)
	}
	return Printable(strings.Join(pairs, ", "))
}

// TagsCell is for CSV. It needs no guard from a spreadsheet, and a database loads it as it is.
func (l Labels) TagsCell() string { return string(api.TagsAsJSON(l.inOrder())) }
