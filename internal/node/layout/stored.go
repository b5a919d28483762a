package layout

import "fernmoor.example/reweave/api"

// Stored returns the topology in a node's directory, which is empty if there is none. It changes nothing.
func Stored(cfg Config) (*api.Topology, error) { return newLayout(cfg).load() }
