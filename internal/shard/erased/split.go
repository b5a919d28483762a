package erased

// ForChild returns the list of a shard that inherits this one's kept frames and held
// copies, and begins feeds of its own. Resolved must follow.
func (l *List) ForChild() *List {
	child := &List{erasures: l.clone().erasures, moves: l.moves, handovers: l.handovers, epochs: l.epochs, index: new(index)}
	for i := range child.erasures {
		e := &child.erasures[i]
		if e.Readings, e.judged = 0, 0; e.Verdicts != open {
			e.Verdicts = 0
		}
	}
	return child
}
