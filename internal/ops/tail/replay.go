package tail

import (
	"context"
	"io"

	"fernmoor.example/reweave/api"
)

// Replayer is a *client.Client.
type Replayer interface {
	Replay(ctx context.Context, span *api.Span, handle func(*api.ReadingBatch) error) error
}

// Replay prints spans. It calls settle, if that is set, once a span's lines would outlast a power cut.
func Replay(ctx context.Context, cluster Replayer, out io.Writer, spans []*api.Span, settle func(*api.Span) error) error {
	output, err := NewOutput(interruptible(ctx, out))
	if err != nil {
		return err
	}
	printer := &Printer{Out: output, Relayed: true} // or settling would drop what the holder may have wanted
	for _, span := range spans {
		err = cluster.Replay(ctx, span, printer.Readings)
		if err == nil && settle != nil {
			if err = output.Sync(); err == nil {
				err = settle(span)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
