package explain

import (
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
)

// bytesALine keeps a frame's lines within a terminal of 100 columns.
const bytesALine = 32

// String is the story as `reweave explain` prints it.
func (s Story) String() string {
	var b strings.Builder
	sentences := slices.Clone(s.Summary)
	for _, other := range slices.Concat(s.OtherSessions, s.PassedIn) {
		sentences = append(sentences, "See that one with --session "+other+".")
	}
	for _, sentence := range sentences {
		fmt.Fprintln(&b, sentence)
	}
	for _, p := range s.Packets {
		p.writeFacts(&b)
		p.writeFrames(&b)
	}
	return b.String()
}

// String is the packet as `reweave explain` prints it.
func (p Packet) String() string {
	return Story{Summary: []string{p.delivery()}, Packets: []Packet{p}}.String()
}

// Guess returns what to write after a time, which is nothing unless that is uncertain.
func Guess(uncertain bool) string {
	if uncertain {
		return " (a guess)"
	}
	return ""
}

func (p Packet) writeFacts(b *strings.Builder) {
	if at := p.Time.Format(time.RFC3339) + Guess(p.TimeUncertain); p.Outcome == "undelivered" {
		fmt.Fprintf(b, "\nUndelivered, at %s\n", at)
	} else {
		fmt.Fprintf(b, "\nMeter %s, counter %d, at %s\n", p.DevEUI, p.FCnt, at)
	}
	if p.Session != "" {
		fmt.Fprintf(b, "Session %s, profile %s\n", p.Session, p.Profile)
	}
	switch {
	case p.Relayed:
		fmt.Fprintln(b, "The meter is a relay, and this frame passes on another device's uplink")
	case p.NoAppSKey:
		fmt.Fprintf(b, "Ciphertext %x\nNot decrypted, since the meter is registered with no AppSKey\n", []byte(p.Ciphertext))
	case len(p.Fingerprint) > 0:
		fmt.Fprintf(b, "Payload %x\nDecrypted with the AppSKey whose fingerprint is %x\n", []byte(p.Payload), []byte(p.Fingerprint))
	case p.Session != "":
		fmt.Fprintf(b, "Payload %x\n", []byte(p.Payload))
	}
	if len(p.Expected) > 0 {
		fmt.Fprintf(b, "History expected %x\n", []byte(p.Expected))
	}
	if len(p.Copies) == 0 {
		return
	}
	w := tabwriter.NewWriter(b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "\nCOPY\tSTATION\tSF\tRSSI\tSNR\tUSED\tVERDICT")
	for _, c := range p.Copies {
		used := "no"
		if c.Used {
			used = "yes"
		}
		fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%g\t%s\t%s\n", c.Label, c.Station, c.SF, c.RSSI, c.SNR, used, c.Verdict)
	}
	w.Flush()
	if p.Omitted > 0 {
		fmt.Fprintf(b, "and %d more\n", p.Omitted)
	}
}

// writeFrames lines the copies up under the frame that was sent, in the chunks
// of the first copy that has any.
func (p Packet) writeFrames(b *strings.Builder) {
	var ends []int
	longest := len(p.Sent)
	for _, c := range p.Copies {
		longest = max(longest, len(c.Frame))
		if ends == nil {
			ends = c.ChunkEnds
		}
	}
	if longest == 0 {
		return
	}
	chunked := ends != nil
	ends = slices.Clone(ends)
	for len(ends) == 0 || ends[len(ends)-1] < longest {
		ends = append(ends, min(longest, slices.Max(append(ends, 0))+8))
	}
	starts := append([]int{0}, ends...)
	for first := 0; first < len(ends); {
		last := first + 1
		for last < len(ends) && ends[last]-starts[first] <= bytesALine {
			last++
		}
		// line writes chunks first to last, with cell giving each byte's two characters.
		line := func(label string, marks uint32, length int, cell func(i int) string) {
			text := fmt.Sprintf("%-5s", label)
			for k := first; k < last && starts[k] < length; k++ {
				edges := "  "
				if chunked && marks>>k&1 == 1 {
					edges = "[]"
				}
				text += edges[:1]
				for i := starts[k]; i < min(ends[k], length); i++ {
					text += cell(i)
				}
				text += edges[1:]
			}
			if starts[first] < length {
				fmt.Fprintln(b, strings.TrimRight(text, " "))
			}
		}
		fmt.Fprintf(b, "\nbytes %d to %d\n", starts[first], ends[last-1]-1)
		for _, c := range p.Copies {
			line(c.Label, c.Marks, len(c.Frame), func(i int) string {
				if i < len(p.Sent) && c.Frame[i] == p.Sent[i] {
					return ".."
				}
				return fmt.Sprintf("%02x", c.Frame[i])
			})
		}
		line("sent", 0, len(p.Sent), func(i int) string { return fmt.Sprintf("%02x", p.Sent[i]) })
		line("from", 0, len(p.Origins), func(i int) string { return p.Origins[i:i+1] + " " })
		first = last
	}
	var legend []string
	if chunked {
		legend = append(legend, "[ ] a chunk marked suspect")
	}
	if len(p.Sent) > 0 {
		legend = append(legend, ".. as sent")
	}
	if len(p.Expected) > 0 {
		legend = append(legend, "~ from history")
	}
	if solvedFrom, _ := p.proofs(); p.Origins != "" {
		legend = append(legend, "* solved from "+solvedFrom)
	}
	if len(legend) > 0 {
		fmt.Fprintf(b, "\n%s\n", strings.Join(legend, "    "))
	}
}
