package p2p

import (
	standard "crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"

	"marlowe.example/marrow/internal/base/crypto/ed25519"
)

// createCertificate wraps key in a minimal self-signed certificate. Peers use only its public key.
func createCertificate(key *ed25519.PrivateKey) (tls.Certificate, error) {
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create transport certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}

// newTLSConfig pins remoteKey. The ALPN protocol name is a digest of both hellos,
// which binds them to the transcript that each side signs.
func (m *Mesh) newTLSConfig(dialerHello, acceptorHello hello, remoteKey ed25519.PublicKey) *tls.Config {
	protocol := fmt.Sprintf("marrow/%x", sha256.Sum256(append(dialerHello.encode(), acceptorHello.encode()...)))
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{m.certificate},
		NextProtos:   []string{protocol},
		// The default hybrid ML-KEM exchange costs more CPU per handshake (journal/peer-mesh.md).
		CurvePreferences:            []tls.CurveID{tls.X25519},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		ClientAuth:                  tls.RequireAnyClientCert,
		// This skips only chain validation. TLS still verifies possession of the certificate's key.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol != protocol {
				return fmt.Errorf("%w: ALPN protocol is %q, expected %q", errProtocol, state.NegotiatedProtocol, protocol)
			}
			if len(state.PeerCertificates) != 1 || !standard.PublicKey(remoteKey[:]).Equal(state.PeerCertificates[0].PublicKey) {
				return fmt.Errorf("%w: expected one certificate with transport key %s", errProtocol, remoteKey)
			}
			return nil
		},
	}
}
