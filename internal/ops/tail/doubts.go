package tail

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"fernmoor.example/reweave/api"
	"fernmoor.example/reweave/client"
	"fernmoor.example/reweave/internal/cluster/shardmap"
)

// doubts is a bookmark's record of the readings that it has passed over, since a cluster that was lost may have given them to it.
type doubts struct {
	// BeganAfter names the histories that had begun before its first run. It has had nothing from the clusters that those replaced.
	BeganAfter []string `json:"began_after,omitempty"`
	// InDoubt has a sparse span for each shard, era and history. Those of a history that was given up stay, since a later restore may bring it back.
	InDoubt []doubtfulSpan `json:"in_doubt,omitempty"`
}

type doubtfulSpan struct {
	Shard uint32 `json:"shard"`
	From  uint64 `json:"from"`
	To    uint64 `json:"to"`
	// History is 0 in a span that release 0.6 listed.
	History uint64 `json:"history,string,omitempty"`
}

func (s doubtfulSpan) span() *api.Span {
	return &api.Span{Shard: s.Shard, From: s.From, To: s.To, Sparse: true}
}

func nameOf(history uint64) string { return strconv.FormatUint(history, 10) }

// isOlderThan reports whether the reader may have read from the cluster that a history replaced.
func (d *doubts) isOlderThan(history uint64) bool {
	return !slices.Contains(d.BeganAfter, nameOf(history))
}

// list adds a reading. A run that was killed may have listed it already.
func (d *doubts) list(shard uint32, offset, history uint64) {
	at := slices.IndexFunc(d.InDoubt, func(s doubtfulSpan) bool {
		return s.Shard == shard && s.History == history && s.From>>api.EraShift == offset>>api.EraShift
	})
	if at < 0 {
		at, d.InDoubt = len(d.InDoubt), append(d.InDoubt, doubtfulSpan{shard, offset, offset, history})
	}
	d.InDoubt[at].From, d.InDoubt[at].To = min(d.InDoubt[at].From, offset), max(d.InDoubt[at].To, offset+1)
}

// owed returns the spans that a cluster has. The readings of a history or a shard that a restore has undone come again, and are listed anew.
func (d *doubts) owed(t *api.Topology) []doubtfulSpan {
	shards := shardmap.Of(t)
	return slices.DeleteFunc(slices.Clone(d.InDoubt), func(s doubtfulSpan) bool { return !t.Descends(s.History) || !shards.Has(int(s.Shard)) })
}

// owedNow asks the cluster only if something is listed.
func (d *doubts) owedNow(ctx context.Context, cluster *client.Client) ([]doubtfulSpan, error) {
	if len(d.InDoubt) == 0 {
		return nil, nil
	}
	top, err := cluster.Topology(ctx)
	if err != nil {
		return nil, err
	}
	return d.owed(top), nil
}

// withhold takes the readings that the reader may have had out of a batch, and lists them. They are saved with the cursor that passes them.
func (p *place) withhold(b *api.ReadingBatch) (rest []*api.Reading, some bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	rest = slices.DeleteFunc(slices.Clone(b.Readings), func(r *api.Reading) bool {
		doubted := r.InDoubt && p.mark.isOlderThan(b.History)
		if doubted {
			p.mark.list(b.Shard, r.Offset, b.History)
		}
		return doubted
	})
	return rest, len(rest) < len(b.Readings)
}

// crossesLoss reports whether a batch takes the reader past a restore or an accepted loss.
func (p *place) crossesLoss(b *api.ReadingBatch) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	was, begun := p.mark.Cursors[b.Shard]
	return begun && len(b.Readings) > 0 && api.Jumps(was, b.NextOffset) && p.mark.isOlderThan(b.History)
}

// begin is for a reader that has no cursor yet.
func (p *place) begin(ctx context.Context, cluster *client.Client) error {
	top, err := cluster.Topology(ctx)
	p.mark.BeganAfter = nil
	for _, h := range top.GetHistories() {
		p.mark.BeganAfter = append(p.mark.BeganAfter, nameOf(h.Name))
	}
	return err
}

// replayDoubts prints the readings that earlier runs passed over. It takes each span that it has printed off the list.
func (p *place) replayDoubts(ctx context.Context, cluster *client.Client, o Options) (expired error) {
	printer := &Printer{Out: p.output, Relayed: o.Relayed}
	isWanted := func(r *api.Reception) bool { return slices.Contains(o.Stations, r.Station) }
	owed, err := p.mark.owedNow(ctx, cluster)
	if err != nil {
		return err
	}
	for _, listed := range owed {
		err := cluster.Replay(ctx, listed.span(), func(b *api.ReadingBatch) error {
			b.Readings = slices.DeleteFunc(only(o.Selection, b.Readings), func(r *api.Reading) bool { return o.Stations != nil && !slices.ContainsFunc(r.Receptions, isWanted) })
			return printer.Readings(b)
		})
		if status.Code(err) == codes.OutOfRange {
			expired = fmt.Errorf("%w. A new 'reweave tail --no-follow' prints those that are still kept. To give up the rest, take in_doubt out of %s", err, p.path)
			continue
		} else if err != nil {
			return err
		}
		p.mark.InDoubt, p.dirty = slices.DeleteFunc(p.mark.InDoubt, func(s doubtfulSpan) bool { return s == listed }), true
		if err := p.save(); err != nil {
			return err
		}
	}
	return expired
}
