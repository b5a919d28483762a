package meterlist

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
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
	raw, err := io.ReadAll(io.LimitReader(decoded(r), maxGatewayListBytes+1))
	switch {
	case err != nil:
		return nil, err
	case isWorkbook(raw):
		return nil, errWorkbook
	case len(raw) > maxGatewayListBytes:
		return nil, fmt.Errorf("over %d MiB is too much for a list of gateways", maxGatewayListBytes>>20)
	}
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(raw)), "\n")
	rows, err := gatewayRows(lines)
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
func gatewayRows(lines []string) (rows []gatewayRow, _ error) {
	var header []string
	var separator rune
	var first int
	for at, line := range lines[:min(len(lines), maxTitleLines)] {
		if isComment(line) {
			continue
		} else if hasEUI(line) {
			break
		}
		for _, tried := range ";,\t| " {
			if names, _ := newCSV(strings.NewReader(line), tried).Read(); likeHeader(names, tried) > likeHeader(header, separator) {
				header, separator, first = names, tried, at+1
			}
		}
	}
	if header != nil {
		return rowsUnder(header, separator, lines, first)
	}
	for at, line := range lines {
		line, _, _ = strings.Cut(line, "#")
		if words := wordsOf(line); len(words) > 0 {
			rows = append(rows, gatewayRow{at + 1, words[0], words[1:]})
		}
	}
	return rows, nil
}

func isComment(line string) bool { return strings.HasPrefix(strings.TrimSpace(line), "#") }

// likeHeader ranks a line, since a title may have a column's name too. It gives 0 for one that is no header.
func likeHeader(names []string, separator rune) int {
	switch {
	case euiColumn(names) < 0:
		return 0
	case slices.ContainsFunc(names, isAddressColumn):
		return 2
	case separator == ' ': // as in "Gateway list"
		return 0
	}
	return 1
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

// rowsUnder reads the lines from first on. A column "address" is left out if another names IP addresses, since it is then the street's.
func rowsUnder(names []string, separator rune, lines []string, first int) (rows []gatewayRow, _ error) {
	namesIP := func(name string) bool { return isAddressColumn(name) && strings.HasPrefix(bare(name), "ip") }
	wanted, euiAt := isAddressColumn, euiColumn(names)
	if slices.ContainsFunc(names, namesIP) {
		wanted = namesIP
	}
	table := newCSV(strings.NewReader(strings.Join(lines[first:], "\n")), separator)
	for {
		cells, err := table.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		line, _ := table.FieldPos(0)
		row := gatewayRow{line: first + line}
		for at, cell := range cells {
			switch {
			case slices.ContainsFunc(strings.Split(cell, "\n")[1:], hasEUI):
				return nil, fmt.Errorf("line %d: a quote is not closed, and takes in the rows after it", row.line)
			case at == euiAt:
				row.eui = strings.TrimSpace(cell)
			case wanted(names[min(at, len(names)-1)]): // the last column's may have run on past its separator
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
