package mesh

// What nodes send one another. A node ignores a kind that it does not know,
// which lets a later release add one.
const (
	Replica Kind = iota + 1
	Request
	Reply
	Beacon   // peerpb.Beacon
	Topology // api.Topology, to a peer whose beacon shows an older one
	Stray    // peerpb.Stray
	Gathered // the sender has sent all of this pulse's reports; its time in Unix nanoseconds (8), and its pulse.gear (1)
	Seek     // peerpb.Stray, to be looked up in the index of senders; only release 0.7 sends it
	Wanted   // a pulse's copies whose senders are unknown; see searcher/wanted.go
	Relayed  // a message that goes round a cut link; see routing/reach.go
)
