package sim

// macCommands returns so many bytes of the commands that a LoRaWAN 1.0 meter sends.
func macCommands(length int, seed uint64) []byte {
	const linkCheckReq, linkADRAns, rxParamSetupAns, devStatusAns, newChannelAns, rxTimingSetupAns, deviceTimeReq = 0x02, 0x03, 0x05, 0x06, 0x07, 0x08, 0x0d
	d, fopts := dice(seed), make([]byte, 0, length)
	// One answer in ten refuses some part of its request.
	status := func(accepted int) byte {
		if d.below(10) == 0 {
			return byte(d.below(accepted))
		}
		return byte(accepted)
	}
	for len(fopts) < length {
		var command []byte
		switch d.below(10) {
		case 0, 1, 2, 3:
			command = []byte{linkADRAns, status(7)}
		case 4, 5:
			command = []byte{devStatusAns, byte(d.below(256)), byte(d.below(32)-16) & 0x3f} // the battery, and the margin in dB
		case 6:
			command = []byte{newChannelAns, status(3)}
		case 7:
			command = []byte{rxParamSetupAns, status(7)}
		default:
			command = []byte{[...]byte{linkCheckReq, rxTimingSetupAns, deviceTimeReq}[d.below(3)]}
		}
		if len(fopts)+len(command) <= length {
			fopts = append(fopts, command...)
		}
	}
	return fopts
}
