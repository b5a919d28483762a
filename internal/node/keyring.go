package node

import (
	"context"
	"time"

	"fernmoor.example/reweave/internal/base/loop"
	"fernmoor.example/reweave/internal/store/seal"
)

// openKeyring returns the node's storage keys.
//
// The task keeps them up with the credential. One that was issued anew, and not renewed, may lack the key
// that the data is under, so the data must move to its key before the node next starts.
func (n *Node) openKeyring() (_ *seal.Keyring, follow func(context.Context)) {
	if n.StorageKeys == nil {
		return nil, func(context.Context) {}
	}
	keys := seal.NewKeyring(n.StorageKeys(), n.Process.Uint64)
	return keys, func(ctx context.Context) {
		loop.Every(ctx, n.Process, time.Second, func() { keys.Use(n.StorageKeys()) })
	}
}
