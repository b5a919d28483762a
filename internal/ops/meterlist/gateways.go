package meterlist

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net/netip"
	"os"
	"slices"
	"strings"
	"unicode"

	"fernmoor.example/reweave/frame"
)

// Gateways has the addresses from which each gateway of a shared agent may send.
type Gateways = map[frame.EUI64][]netip.Prefix

// Addresses says whether a list of gateways must give them.
type Addresses bool

// A credential needs only the EUIs.
const (
	NeedsAddresses   Addresses = true
	MayLackAddresses Addresses = false
)

const maxGatewayListBytes = 4 << 20

// The names of the columns, as bare gives them. Of several for the EUI the first counts, since some exports have a name as the id.
var (
	gatewayColumns = []string{"gatewayeui", "gweui", "eui", "eui64", "gatewayid", "gwid", "gateway", "station"}
	addressColumns = []string{"address", "addresses", "ip", "ips", "ipaddress", "ipaddresses", "ipv4", "ipv6", "cidr", "from"}
)

// LoadGateways reads a list with a gateway's EUI and its addresses on each row, with or without a header.
func LoadGateways(path string, need Addresses) (Gateways, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	list, err := readGateways(file, need)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return list, nil
}

// gatewayRow is a row with its cells sorted.
type gatewayRow struct {
	line      int
	eui       string
	addresses []string
}

func readGateways(r io.Reader, need Addresses) (Gateways, error) {
	text, err := Text(r)
	if err != nil {
		return nil, err
	}
	raw, err := io.ReadAll(io.LimitReader(text, maxGatewayListBytes+1))
	switch {
	case err != nil:
		return nil, err
	case len(raw) > maxGatewayListBytes:
		return nil, fmt.Errorf("over %d MiB is too much for a list of gateways", maxGatewayListBytes>>20)
	}
	rows, err := gatewayRows(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(raw)))
	if err != nil {
		return nil, err
	}
	list := Gateways{}
	var problems []error
	for _, row := range rows {
		if err := row.addTo(list, need); err != nil && len(problems) < MaxProblems {
			problems = append(problems, fmt.Errorf("line %d: %w", row.line, err))
		}
	}
	if len(problems) > 0 {
		return nil, errors.Join(problems...)
	} else if len(list) == 0 {
		return nil, errors.New("it lists no gateway")
	}
	return list, nil
}

// gatewayRows goes by the header, above which is only a title. Without one, each line is an EUI and its addresses.
func gatewayRows(text string) (rows []gatewayRow, _ error) {
	if header, found := (headerSearch{separators: ";,\t| ", rank: likeHeader, sure: math.MaxInt, optional: true}).in(text); found {
		return rowsUnder(header)
	}
	for at, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		if words := wordsOf(line); len(words) > 0 {
			rows = append(rows, gatewayRow{at + 1, words[0], words[1:]})
		}
	}
	return rows, nil
}

func isComment(line string) bool { return strings.HasPrefix(strings.TrimSpace(line), "#") }

// likeHeader ranks a record by whether it fits the row below it, and then by whether it names the addresses.
func likeHeader(h heading) int {
	euiAt := euiColumn(h.names)
	if euiAt < 0 {
		return 0
	}
	rank, fits := 1, hasEUIBelow(h, euiAt)
	switch {
	case isComment(h.names[0]) && (euiAt == 0 || !fits): // or else it heads a column of numbers
		return 0
	case slices.ContainsFunc(h.names, isAddressColumn):
		rank++
	case h.separator == ' ': // as in "Gateway list"
		return 0
	}
	if fits {
		rank += 2
	}
	return rank
}

// hasEUIBelow looks in one column of the first row.
func hasEUIBelow(h heading, at int) bool {
	for rows := h.rows(); ; {
		cells, err := rows.Read()
		if err != nil {
			return false
		} else if at < len(cells) && decodeHex(make([]byte, 8), strings.TrimSpace(cells[at])) == nil {
			return true
		} else if !blank(cells) && !isComment(cells[0]) {
			return false
		}
	}
}

func euiColumn(names []string) int {
	for _, known := range gatewayColumns {
		if at := slices.IndexFunc(names, func(name string) bool { return bare(name) == known }); at >= 0 {
			return at
		}
	}
	return -1
}

// isAddressColumn also takes numbered ones, such as "IP 2".
func isAddressColumn(name string) bool {
	return slices.Contains(addressColumns, bare(name)) || slices.Contains(addressColumns, strings.TrimRight(bare(name), "0123456789"))
}

// rowsUnder reads the rows. If some column names IP addresses, one such as "address" may be the street's, and counts only where it has one too.
func rowsUnder(header heading) (rows []gatewayRow, _ error) {
	names := header.names
	namesIP := func(name string) bool { return isAddressColumn(name) && strings.HasPrefix(bare(name), "ip") }
	wanted, euiAt := isAddressColumn, euiColumn(names)
	if slices.ContainsFunc(names, namesIP) {
		wanted = namesIP
	}
	table := header.rows()
	for {
		cells, err := table.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		line, _ := table.FieldPos(0)
		row := gatewayRow{line: header.line + line}
		for at, cell := range cells {
			name := names[min(at, len(names)-1)] // the last column's may have run on past its separator
			switch {
			case hasEUIOnALaterLine(cell):
				return nil, fmt.Errorf("line %d: a quote is not closed, and takes in the rows after it", row.line)
			case at == euiAt:
				row.eui = strings.TrimSpace(cell)
			case wanted(name), isAddressColumn(name) && slices.ContainsFunc(wordsOf(cell), isAddress):
				row.addresses = append(row.addresses, wordsOf(cell)...)
			}
		}
		// A row that begins with a name such as "#3 mast" is no comment.
		remark := isComment(cells[0]) && (euiAt == 0 || !hasEUI(row.eui))
		if len(wordsOf(strings.Join(cells, " "))) > 0 && !remark && !slices.Equal(cells, names) {
			rows = append(rows, row)
		}
	}
}

func hasEUI(line string) bool {
	return slices.ContainsFunc(wordsOf(line), func(word string) bool { return decodeHex(make([]byte, 8), word) == nil })
}

func wordsOf(text string) []string {
	words := strings.FieldsFunc(text, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;|"`, r) })
	return slices.DeleteFunc(words, func(word string) bool { return word == "=" }) // of ="0012"
}

// addTo gives a gateway that has several rows the addresses of all.
func (row gatewayRow) addTo(list Gateways, need Addresses) error {
	var id [8]byte
	if err := decodeHex(id[:], row.eui); err != nil {
		return fmt.Errorf("the gateway's EUI %w. If this is a header, name the columns gateway_eui and address", err)
	} else if isPlaceholder(id[:]) {
		return fmt.Errorf("the gateway's EUI %w", errPlaceholder)
	}
	eui := frame.EUI64(binary.BigEndian.Uint64(id[:]))
	from := list[eui]
	for _, text := range row.addresses {
		addresses, err := parseAddresses(text)
		if err != nil {
			return err
		}
		if !slices.Contains(from, addresses) {
			from = append(from, addresses)
		}
	}
	if list[eui] = from; need == NeedsAddresses && len(row.addresses) == 0 {
		return fmt.Errorf("gateway %v has no address to send from", eui)
	}
	return nil
}

func isAddress(word string) bool {
	_, err := parseAddresses(word)
	return err == nil
}

func parseAddresses(text string) (netip.Prefix, error) {
	text = strings.TrimPrefix(text, "'")
	if one, err := netip.ParseAddr(text); err == nil {
		return one.Unmap().Prefix(one.Unmap().BitLen())
	}
	many, err := netip.ParsePrefix(text)
	if err == nil && many == many.Masked() && !many.Addr().Is4In6() {
		return many, nil
	}
	var hint string
	if _, notWithPort := netip.ParseAddrPort(text); notWithPort == nil {
		hint = "has a port: leave that out, since gateways change theirs"
	} else if err == nil && !many.Addr().Is4In6() {
		hint = fmt.Sprintf("may mean one address or a range: write %v or %v", many.Addr(), many.Masked())
	} else if numeric.MatchString(text) && strings.Count(text, ".") < 3 {
		hint = "is no IP address, and may be one that " + errNumber.Error()
	}
	return netip.Prefix{}, fmt.Errorf("%.60q %s", text, cmp.Or(hint, "is not an IP address, or a range such as 10.8.0.0/24"))
}
