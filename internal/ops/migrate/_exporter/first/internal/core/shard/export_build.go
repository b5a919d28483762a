package shard

// CaptureForExport gives an image of the first level, whose rules and state these builds still have.
// Their second level adds only totals for reasons that they never give.
func (s *State) CaptureForExport() *Image {
	s.raised = false
	return s.Capture()
}
