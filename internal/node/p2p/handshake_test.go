package p2p

import (
	"bytes"
	"crypto/tls"
	"io"
	"testing"
	"time"

	"marlowe.example/marrow/types"
)

func TestGenesisMismatchIsLoggedOnBothSides(t *testing.T) {
	dialer, acceptor := startNode(t, 0), startNode(t, 1, func(config *Config, _ *limits) { config.GenesisHash[0] = 0xab })
	acceptor.allowNodes(0)
	dialer.listNodes(acceptor)
	dialer.waitForLog("genesis hash is ab00")
	acceptor.waitForLog("genesis hash is 0000")
	acceptor.waitForConnects(0)
}

func TestCertificateMustHoldTheListedKey(t *testing.T) {
	for mismatchedIndex := range 2 { // Node 0 dials node 1.
		nodes := []*testNode{startNode(t, 0), startNode(t, 1)}
		certificate, err := createCertificate(deriveKey(9))
		requireNoError(t, err)
		nodes[mismatchedIndex].certificate = certificate
		nodes[1].allowNodes(0, 9)
		nodes[0].listNodes(nodes[1])
		nodes[1-mismatchedIndex].waitForLog("expected one certificate with transport key")
		nodes[1-mismatchedIndex].waitForConnects(0)
	}
}

func TestCertificateWithoutItsPrivateKeyIsRejected(t *testing.T) {
	dialer, acceptor := startNode(t, 0), startNode(t, 1)
	dialer.certificate.PrivateKey = deriveKey(9).Standard()
	acceptor.allowNodes(0)
	dialer.listNodes(acceptor)
	acceptor.waitForLog("invalid signature by the client certificate")
	acceptor.waitForConnects(0)
}

func TestModifiedHelloFailsTLS(t *testing.T) {
	dialer, acceptor := startNode(t, 0), startNode(t, 1)
	acceptor.allowNodes(0)
	conn, modified := acceptor.dialUnauthenticated(), dialer.newHello()
	modified.sender.Instance++
	_, err := conn.Write(modified.encode())
	requireNoError(t, err)
	remote, err := readHello(conn, types.Hash{})
	requireNoError(t, err)
	if tls.Client(conn, dialer.newTLSConfig(dialer.newHello(), remote, remote.sender.Key)).Handshake() == nil {
		t.Fatal("the TLS handshake succeeded with a modified instance ID")
	}
}

func TestInvalidHelloClosesOnlyItsConnection(t *testing.T) {
	dialer, acceptor := startPair(t, func(_ *Config, limits *limits) { limits.handshakeTimeout = time.Second })
	for input, expectedLog := range map[string]string{
		"GET / HT":             "hello starts with",
		"MRRW\x00\x00\x00\x01": "the peer supports protocol versions 0 to 1",
		"MRRW\x00\x03\x00\x03": "the peer supports protocol versions 3 to 3",
		"MRRW\x00\xff\x01\x00": "the peer supports protocol versions 255 to 256",
		"":                     "i/o timeout",
	} {
		conn := acceptor.dialUnauthenticated()
		_, err := conn.Write([]byte(input))
		requireNoError(t, err)
		acceptor.waitForLog(expectedLog)
		_, err = io.ReadAll(conn)
		requireNoError(t, err)
		dialer.assertDelivery(acceptor)
	}
}

func TestStalledHandshakesDoNotExcludePeers(t *testing.T) {
	acceptor := startNode(t, 1, func(_ *Config, limits *limits) {
		limits.maxInboundHandshakes, limits.handshakeTimeout = 4, time.Hour
	})
	acceptor.allowNodes(0)
	for range 8 {
		acceptor.dialUnauthenticated()
	}
	acceptor.waitForLog("evicted an inbound handshake")
	startNode(t, 0).listNodes(acceptor)
	acceptor.waitForPeers(1)
}

func FuzzReadHello(f *testing.F) {
	f.Add(hello{lowestVersion: 1, highestVersion: 300, sender: identity{Instance: 7}, refused: true}.encode())
	f.Add([]byte(helloMagic))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := readHello(bytes.NewReader(data), types.Hash{}); err == nil && !bytes.HasPrefix(data, decoded.encode()) {
			t.Fatalf("hello %x is not canonical", data)
		}
	})
}
