package leader

// seal leaves a leader with nothing but the commands of a shard that has been split.
func (l *Leader) seal() {
	l.MaxHeld, l.KeptRoom = 0, 0
	l.recent, l.homes, l.holding = newRecent(0), nil, nil
	l.checks, l.sweeps = checks{term: l.term, keeper: &l.keeper}, sweeps{term: l.term}
	l.keeper.resume(l.term, 0)
	l.searches.resume(l.term, &l.keeper, &l.glimpses, 0)
}

// hearSealed is hear for the entry that seals the shard, and for later ones. The rows that earlier events name have gone.
func (l *Leader) hearSealed(e *event) {
	switch e.kind {
	case eventRecovered, eventExecuted:
		l.hear(e)
	case eventMoved:
		l.answer(Answer{To: pop(&l.recoveries), Moved: true})
	case eventSealed:
		l.sealedBy = l.commandsWritten - uint64(len(l.commands))
		l.seal()
	default:
	}
}
