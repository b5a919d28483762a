// Package lnstest has the network server's end of the LNS protocol, for tests. It reads and writes the messages
// itself, with the types of field that ChirpStack's Gateway Bridge and The Things Stack have, so as not to share package lns's mistakes.
package lnstest

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
)

// Plan is EU868's.
const Plan = `{"msgtype":"router_config","NetID":null,"JoinEui":null,"region":"EU863","hwspec":"sx1301/1","freq_range":[863000000,870000000],"MuxTime":1800000000.5,
"DRs":[[12,125,0],[11,125,0],[10,125,0],[9,125,0],[8,125,0],[7,125,0],[7,250,0],[0,0,0],[-1,0,0]],"sx1301_conf":[{"radio_0":{"enable":true,"freq":867500000}}]}`

// Message is from a gateway.
type Message struct {
	Gateway uint64 `json:"-"`
	Type    string `json:"msgtype"`

	MHdr, FCtrl       uint8
	DevAddr, MIC      int32
	FCnt, DevNonce    uint16
	FPort, DR         int
	FOpts, FRMPayload string
	JoinEui, DevEui   string
	Freq              uint32
	RefTime           float64
	DIID              uint32
	XTime             uint64
	UpInfo            struct {
		RCtx, XTime uint64
		GPSTime     int64
		RSSI, SNR   float32
		RxTime      float64
	}
}

// Frame puts an uplink together again.
func (m Message) Frame() []byte {
	le, unhex := binary.LittleEndian, func(text string) []byte {
		b, _ := hex.DecodeString(strings.ReplaceAll(text, "-", ""))
		return b
	}
	phy := []byte{m.MHdr}
	switch m.Type {
	case "propdf":
		return unhex(m.FRMPayload)
	case "jreq":
		euis := unhex(m.DevEui + m.JoinEui)
		slices.Reverse(euis)
		phy = le.AppendUint16(append(phy, euis...), m.DevNonce)
	case "updf":
		phy = append(le.AppendUint16(append(le.AppendUint32(phy, uint32(m.DevAddr)), m.FCtrl), m.FCnt), unhex(m.FOpts)...)
		if m.FPort != -1 {
			phy = append(append(phy, byte(m.FPort)), unhex(m.FRMPayload)...)
		}
	default:
		return nil
	}
	return le.AppendUint32(phy, uint32(m.MIC))
}

// Server has TLS, and refuses a gateway's second connection. A gateway proves itself with the token that Token gives, or with any certificate.
type Server struct {
	*httptest.Server
	// Reading is held while a message is handled, so a test that holds it stalls the server.
	Reading sync.RWMutex

	mu       sync.Mutex
	sockets  map[uint64]*websocket.Conn
	messages []Message
	down     bool
}

// Token is a gateway's.
func Token(gateway uint64) string { return fmt.Sprintf("NNSXS.%X", gateway) }

// NewServer starts a server that lasts as long as the test.
func NewServer(t testing.TB) *Server {
	s, routes := &Server{sockets: map[uint64]*websocket.Conn{}}, http.NewServeMux()
	routes.HandleFunc("/router-info", s.discover)
	routes.HandleFunc("/traffic/{eui}", func(w http.ResponseWriter, r *http.Request) { s.serve(t, w, r) })
	s.Server = httptest.NewUnstartedServer(routes)
	s.TLS = &tls.Config{ClientAuth: tls.RequestClientCert}
	s.StartTLS()
	t.Cleanup(func() {
		s.SetDown(true)
		s.Close()
	})
	return s
}

// Address is what a gateway has in tc.uri.
func (s *Server) Address() string { return "wss://" + s.Listener.Addr().String() }

func allows(r *http.Request, gateway uint64) bool {
	return len(r.TLS.PeerCertificates) > 0 || strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ") == Token(gateway)
}

func (s *Server) discover(w http.ResponseWriter, r *http.Request) {
	socket, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	defer socket.CloseNow() //nolint:errcheck // it fails only if it is closed already
	var asked struct{ Router string }
	if wsjson.Read(r.Context(), socket, &asked) != nil {
		return
	}
	var gateway uint64
	for group := range strings.SplitSeq(asked.Router, ":") {
		n, _ := strconv.ParseUint(group, 16, 16)
		gateway = gateway<<16 | n
	}
	answer := map[string]string{"router": asked.Router, "muxs": "muxs-::0", "uri": fmt.Sprintf("%s/traffic/%016X", s.Address(), gateway)}
	if !allows(r, gateway) {
		answer = map[string]string{"error": "Unauthorized"}
	}
	_ = wsjson.Write(r.Context(), socket, answer) // the gateway tries again
}

func (s *Server) serve(t testing.TB, w http.ResponseWriter, r *http.Request) {
	gateway, _ := strconv.ParseUint(r.PathValue("eui"), 16, 64)
	s.mu.Lock()
	if s.down || s.sockets[gateway] != nil || !allows(r, gateway) {
		s.mu.Unlock()
		http.Error(w, "refused", http.StatusForbidden)
		return
	}
	socket, err := websocket.Accept(w, r, nil)
	s.sockets[gateway] = socket
	s.mu.Unlock()
	for err == nil {
		var data []byte
		if _, data, err = socket.Read(r.Context()); err != nil {
			break
		}
		m := Message{Gateway: gateway}
		if bad := json.Unmarshal(data, &m); bad != nil || m.Frame() != nil && m.UpInfo.XTime>>48 == 0 {
			t.Errorf("the network server got %s: %v", data, bad)
		}
		if m.Type == "version" {
			err = socket.Write(r.Context(), websocket.MessageText, []byte(Plan))
			continue
		}
		s.Reading.RLock()
		s.mu.Lock()
		s.messages = append(s.messages, m)
		s.mu.Unlock()
		s.Reading.RUnlock()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.sockets, gateway)
}

// SetDown breaks all connections and refuses new ones, or takes them again.
func (s *Server) SetDown(down bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.down = down
	for _, socket := range s.sockets {
		if down {
			_ = socket.CloseNow() // which fails only if it is closed already
		}
	}
}

// Messages returns those of some types, in the order in which they came.
func (s *Server) Messages(types ...string) []Message {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.messages), func(m Message) bool { return !slices.Contains(types, m.Type) })
}

// Send gives a connected gateway a message.
func (s *Server) Send(gateway uint64, format string, args ...any) error {
	s.mu.Lock()
	socket := s.sockets[gateway]
	s.mu.Unlock()
	if socket == nil {
		return fmt.Errorf("%016x is not connected", gateway)
	}
	return socket.Write(context.Background(), websocket.MessageText, fmt.Appendf(nil, format, args...))
}

// Answer sends the downlink that ChirpStack would for an uplink, with the same bytes.
func (s *Server) Answer(to Message, diid int) error {
	return s.Send(to.Gateway, `{"msgtype":"dnmsg","DevEui":"01-01-01-01-01-01-01-01","dC":0,"diid":%d,"pdu":"%x","priority":1,"RxDelay":5,`+
		`"RX1DR":%d,"RX1Freq":%d,"RX2DR":0,"RX2Freq":869525000,"xtime":%d,"rctx":%d,"MuxTime":1800000001.5}`, diid, to.Frame(), to.DR, to.Freq, to.UpInfo.XTime, to.UpInfo.RCtx)
}
