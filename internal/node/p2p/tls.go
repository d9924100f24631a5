package p2p

import (
	standard "crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
	"marlowe.example/marrow/internal/replica/wire"
)

const kindCountSeparator = "+"

// createCertificate wraps key in a minimal self-signed certificate. Peers use only its public key.
func createCertificate(key *ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create transport certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

func hashHellos(dialerHello, acceptorHello hello) string {
	return fmt.Sprintf("%x", sha256.Sum256(append(dialerHello.encode(), acceptorHello.encode()...)))
}

// listProtocols returns the ALPN protocols of a connection. Each name has a digest of both hellos, which binds
// them to the transcript that each side signs. It also has a count of message kinds.
// Both sides offer all counts from their own down to wire.BaseKindCount.
func (m *Mesh) listProtocols(dialerHello, acceptorHello hello) (protocols []string) {
	baseProtocol := "marrow/" + hashHellos(dialerHello, acceptorHello)
	for kindCount := m.limits.kindCount; kindCount >= wire.BaseKindCount; kindCount-- {
		protocols = append(protocols, fmt.Sprintf("%s%s%d", baseProtocol, kindCountSeparator, kindCount))
	}
	return protocols
}

// newTLSConfig pins remoteKey, and offers the protocols of a connection.
func (m *Mesh) newTLSConfig(dialerHello, acceptorHello hello, remoteKey ed25519.PublicKey) *tls.Config {
	return m.newTLSConfigWithProtocols(m.listProtocols(dialerHello, acceptorHello), remoteKey)
}

func (m *Mesh) newTLSConfigWithProtocols(protocols []string, remoteKey ed25519.PublicKey) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{m.certificate},
		NextProtos:   protocols,
		// The default hybrid ML-KEM exchange costs more CPU per handshake (journal/peer-mesh.md).
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		ClientAuth:                  tls.RequireAnyClientCert,
		// This skips only chain validation. TLS still verifies possession of the certificate's key.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.Contains(protocols, state.NegotiatedProtocol) {
				return fmt.Errorf("%w: ALPN protocol is %q, expected one of %q", errProtocol, state.NegotiatedProtocol, protocols)
			}
			if len(state.PeerCertificates) != 1 || !standard.PublicKey(remoteKey[:]).Equal(state.PeerCertificates[0].PublicKey) {
				return fmt.Errorf("%w: expected one certificate with transport key %s", errProtocol, remoteKey)
			}
			return nil
		},
	}
}

// getKindCount returns the wire.KindCount of the older release at the two ends of stream.
func getKindCount(stream *tls.Conn) wire.Kind {
	_, suffix, _ := strings.Cut(stream.ConnectionState().NegotiatedProtocol, kindCountSeparator)
	if kindCount, err := strconv.ParseUint(suffix, 10, 8); err == nil {
		return wire.Kind(kindCount)
	}
	return wire.BaseKindCount
}
