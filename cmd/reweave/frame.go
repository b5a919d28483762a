package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"

	"fernmoor.example/reweave/frame"
)

type frameCmd struct {
	Layout  frameLayoutCmd  `cmd:"" help:"Show how a profile spends a frame's bits."`
	TagKeys frameTagKeysCmd `cmd:"" help:"Print the tag keys that conformant meters are to be given, as CSV."`
}

type frameLayoutCmd struct {
	Profile      frame.Profile `required:"" placeholder:"PROFILE" help:"plain, conformant, full, lean, spread or strong."`
	ReadingBytes int           `default:"40" help:"Length of a reading."`
	JSON         bool          `help:"Print one JSON object."`
}

func (c *frameLayoutCmd) Run() error {
	format, err := frame.NewFormat(c.ReadingBytes)
	if err != nil {
		return err
	}
	d := format.Describe(c.Profile)
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(d)
	}
	var upTo string
	if d.Profile == frame.Full {
		upTo = "up to "
	}
	text := fmt.Sprintf("profile\t%s (frame version %d)\non air\t%s%d bytes, for a reading of %d\ncounter\t%d bits\ntag\t%d bits\n",
		d.Profile, d.Version, upTo, d.FrameBytes, d.ReadingBytes, d.CounterBits, d.TagBits)
	if d.Profile == frame.Conformant {
		text += fmt.Sprintf("payload\t%d more bits of tag, and then the reading\n", 8*frame.PayloadTagLen)
	}
	if d.RadioCRC {
		text += "radio CRC\ton\n"
	} else {
		text += fmt.Sprintf("radio CRC\toff\nchecksum\t%d bits\nchunk checks\t%d of %d bits, for chunks of %v bytes\n",
			d.ChecksumBits, len(d.ChunkBytes), d.ChunkCheckBits, d.ChunkBytes)
		text += "bits on air\tA address, . reading, T tag, P checks, counter and prefix\n"
		for row := range slices.Chunk([]byte(d.Fields), 64) {
			text += fmt.Sprintf("\t%s\n", row)
		}
	}
	for _, a := range d.Airtime {
		text += fmt.Sprintf("airtime at SF%d\t%.1f ms, %.2f of plain", a.SF, a.Millis, a.OfPlain)
		if d.Profile == frame.Full {
			text += fmt.Sprintf(", for %d bytes with a checksum of %d bits", a.FrameBytes, a.ChecksumBits)
		}
		if a.OverDwell {
			text += fmt.Sprintf("; over the dwell limit of %d ms that some regions have", frame.DwellLimit.Milliseconds())
		}
		text += "\n"
	}
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprint(w, text); err != nil {
		return err
	}
	return w.Flush()
}
