package pilot

// TellingAtOnce returns a copy that tells of every step of its replay.
func (s *Sample) TellingAtOnce(logf func(format string, args ...any)) *Sample {
	telling := *s
	telling.logf, telling.tellEvery = logf, 0
	return &telling
}

// WithSeed returns a copy that draws other damage, for the profiles alone.
func (s *Sample) WithSeed(seed uint64) *Sample {
	other := *s
	other.seed, other.onlyProfiles = seed, true
	return &other
}
