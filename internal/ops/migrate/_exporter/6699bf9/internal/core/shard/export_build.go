package shard

// CaptureForExport gives the image that this build's backups have.
func (s *State) CaptureForExport() *Image { return s.Capture() }
