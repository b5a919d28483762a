package client

import (
	"context"
	"io"
	"testing"
)

func TestACallWhoseWriteBrokeIsTriedAgain(t *testing.T) {
	const server = "127.0.0.1:0" // which is never dialled
	c := must(New(credentialFor("consumer:c"), Options{Servers: []string{server}}))
	defer c.Close()
	if err := c.on(t.Context(), server, func(context.Context, *channel) error { return io.EOF }); !c.retries(err) {
		t.Errorf("%v is taken for a refusal", err)
	}
}
