package record

import "fernmoor.example/reweave/api"

// ReceivedCRC returns the bits that the station's radio received as the frame's CRC, if it passes them on.
// They lie among the radio details, which every level stores and passes on whole.
func (r Report) ReceivedCRC() (crc uint16, found bool) { return api.ReceivedCRC(r.Radio()) }
