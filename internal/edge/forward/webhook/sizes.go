package webhook

import "sync"

const (
	// largestBatch keeps a request under nginx's default limit of 1 MB, with usual readings.
	largestBatch = 1000
	// A size that was turned down is tried again once the receiver has taken firstPatience times as many readings, and twice as
	// many after each further refusal. So trials put at most one reading in a hundred in doubt, and ever fewer.
	firstPatience, mostDoublings = 100, 10
)

// size is that of a request, by either measure that a receiver may limit.
type size struct{ readings, bytes int }

// sizes learns how large a batch the receiver takes. Firewalls and frameworks turn a large one down with any status.
type sizes struct {
	mu       sync.Mutex
	taken    size // the largest since batches last began with a single reading
	ceiling  int  // on a batch's readings
	owed     int  // readings to be taken before a batch may pass the ceiling
	refusals int  // since one last did
}

// limit returns the most readings that the next batch may have.
func (s *sizes) limit() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owed > 0 {
		return s.ceiling
	}
	return min(2*s.ceiling, largestBatch)
}

// isUntried reports whether a request is larger than any that was taken, so that its size can explain a failure.
func (s *sizes) isUntried(request size) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return request.readings > 1 && (request.readings > min(s.taken.readings, s.ceiling) || request.bytes > s.taken.bytes)
}

// forgetTaken follows a failure, which a lower limit may have caused.
func (s *sizes) forgetTaken() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = size{}
}

func (s *sizes) noteTaken(request size) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.taken = size{max(s.taken.readings, request.readings), max(s.taken.bytes, request.bytes)}
	if s.owed <= 0 && request.readings > s.ceiling {
		s.ceiling, s.refusals = request.readings, 0
	}
	s.owed = max(0, s.owed-request.readings)
}

func (s *sizes) noteTooLarge(readings int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if readings <= s.ceiling {
		s.ceiling = readings / 2
	}
	if s.owed == 0 {
		s.owed = 2 * s.ceiling * firstPatience << s.refusals
		s.refusals = min(s.refusals+1, mostDoublings)
	}
}
