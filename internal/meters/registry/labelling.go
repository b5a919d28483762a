package registry

import (
	"context"
	"slices"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/internal/meters/fanout"
	"fernmoor.example/reweave/internal/shard/cold"
	"fernmoor.example/reweave/internal/shard/commandpb"
)

// labelling is a put's work on its meters' labels. A session delivers its kept frames as soon as it is stored, and those
// readings must have their meter's id. So a meter that has no label gets one first, and loses it again if it is refused.
// It becomes a bearer only afterwards. So if the call dies in between, no id leads to a refused meter, and an erasure still reaches its label.
type labelling struct {
	changes externalIDs
	labels  map[uint64]cold.Label // as the homes have them
	early   []*commandpb.ExternalID
}

// labelFirst comes before the sessions are stored.
func (g Registry) labelFirst(ctx context.Context, changes externalIDs, refs []*commandpb.SessionRef) (l labelling, err error) {
	if l.changes = changes; len(changes) == 0 {
		return l, nil
	}
	euis := slices.DeleteFunc(euisOf(refs), func(eui uint64) bool { _, given := changes[eui]; return !given })
	if l.labels, err = g.readExternalIDs(ctx, euis); err != nil {
		return l, err
	}
	for _, eui := range euis {
		label, err := changes[eui].applyTo(l.labels[eui])
		if err != nil {
			return l, invalid(&api.Meter{DevEui: eui}, err)
		} else if l.labels[eui] == "" && label != "" {
			l.labels[eui], l.early = label, append(l.early, &commandpb.ExternalID{DevEui: eui, Id: string(label)})
		}
	}
	_, err = fanout.Scatter(ctx, g.Shards, l.early, func(e *commandpb.ExternalID) int { return g.homeOf(e.DevEui) }, func(some []*commandpb.ExternalID) *commandpb.Command {
		return &commandpb.Command{Op: &commandpb.Command_WriteIds{WriteIds: &commandpb.WriteIDs{Ids: some}}}
	})
	return l, err
}

// labelStored follows, and changes only the meters that the put has stored.
func (g Registry) labelStored(ctx context.Context, l labelling, refs []*commandpb.SessionRef, stored storing) error {
	if len(l.changes) == 0 {
		return nil
	}
	due := make(externalIDs, len(l.changes))
	for _, e := range l.early {
		due[e.DevEui] = labelChange{erases: true}
	}
	for _, ref := range refs {
		if change, given := l.changes[ref.DevEui]; given && !stored.leftOut(ref) {
			due[ref.DevEui] = change
		}
	}
	return g.changeExternalIDs(ctx, due, l.labels)
}
