package erased

import "time"

// AnyAfterVerdict reports whether some meter was erased after the report came whose verdict lies at a position.
// If that report's address is damaged, only its tag can show whether it is that meter's.
func (l *List) AnyAfterVerdict(position uint64) bool { return position < l.indexed().all.Verdicts }

// AnyErasureSince reports whether any meter has been erased at or after some time.
func (l *List) AnyErasureSince(clock time.Duration) bool {
	return len(l.erasures) > 0 && l.erasures[len(l.erasures)-1].at >= clock
}
